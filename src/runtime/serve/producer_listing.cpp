#include "runtime/serve/producer_listing.hpp"

#include <algorithm>

#include "runtime/execute/producer_deletion.hpp"

namespace tandem::runtime {
namespace {

// Returns whether any had to go.
template <class Item>
bool keep_first(std::vector<Item>& items, std::ptrdiff_t most, const auto& order, const auto& field) {
    const bool too_many = std::ssize(items) > most;
    const auto end = too_many ? items.begin() + most : items.end();
    std::ranges::partial_sort(items, end, order, field);
    items.erase(end, items.end());
    return too_many;
}

using NamedPlace = std::pair<std::string, std::size_t>;

std::vector<NamedPlace> those_that_may_know(const ProcessTable& processes, const request::FindNumbers& query) {
    std::vector<NamedPlace> found;
    for (std::size_t place = 0; place < processes.size(); ++place) {
        const auto is_named = [&](std::string_view name) {
            return name.starts_with(query.process) && name > query.after;
        };
        // Whichever costs less comes first.
        if (!processes.is_buried(place) && !is_named(processes.name_at(place))) continue;
        if (!processes.may_have_producer(place, [&](ProducerId producer) { return producer == query.producer; }))
            continue;
        if (const std::string_view name = processes.name_at(place); is_named(name)) found.emplace_back(name, place);
    }
    return found;
}

}  // namespace

answer::Numbers find_numbers(ShardState& shard, const request::FindNumbers& query) {
    answer::Numbers page;
    ProcessTable& processes = shard.processes;
    const auto add = [&](const Process& process) {
        const std::uint64_t seq = process.producers.numbering(query.producer).seq;
        if (seq != 0 && process.name() > query.after) page.numbers.push_back({std::string(process.name()), seq + 1});
    };
    if (!query.is_prefix) {
        if (const Process* const process = processes.find(query.process)) add(*process);
        return page;
    }
    // In the order of their names, so that only one page of them is read.
    std::vector<NamedPlace> left = those_that_may_know(processes, query);
    for (auto next = left.begin(); next != left.end() && page.numbers.size() <= limits::listed_processes;) {
        const auto end = next + std::min<std::ptrdiff_t>(left.end() - next, limits::listed_processes + 1);
        std::nth_element(next, end, left.end());
        for (const auto& [name, place] : std::span(next, end)) processes.prefetch(place);
        for (; next != end; ++next) processes.peek(next->second, add);
    }
    page.more = keep_first(page.numbers, limits::listed_processes, std::less(), &answer::Numbers::Next::process);
    return page;
}

ProducerListing::ProducerListing(const ShardState& shard) {
    const ProcessTable& processes = shard.processes;
    for (std::size_t place = 0; place < processes.size(); ++place) {
        if (!processes.rests(place)) {
            processes.peek(place, [&](const Process& awake) { count(awake); });
        } else if (const Habit& habit = processes.habit_at(place); habit.only_producer) {
            count(*habit.only_producer, habit.producer_bytes);
        } else if (habit.has_other_producers) {
            unread_.push_back(hash64(processes.name_at(place)));
        }
    }
}

void ProducerListing::count(ProducerId producer, std::size_t bytes) {
    ProducerSummary& summary = by_id_[producer];
    ++summary.processes;
    summary.bytes += bytes;
}

void ProducerListing::count(const Process& process) {
    process.producers.for_each([&](ProducerId producer, std::size_t bytes) { count(producer, bytes); });
}

bool ProducerListing::read_slice(const ShardState& shard) {
    constexpr std::size_t most = 2048;
    const auto slice = std::span(unread_).last(std::min(most, unread_.size()));
    shard.processes.prefetch_all(slice);
    for (const std::uint64_t hash : slice) {
        if (const auto place = shard.processes.place_with_hash(hash))
            shard.processes.peek(*place, [&](const Process& process) { count(process); });
    }
    unread_.resize(unread_.size() - slice.size());
    return unread_.empty();
}

answer::Producers ProducerListing::result(const ShardState& shard) const {
    answer::Producers list;
    for (const auto& [id, summary] : by_id_) {
        if (is_being_deleted(shard, id)) continue;
        list.producers.push_back({id, std::string(shard.producer_names.of(id)), summary.processes, summary.bytes});
    }
    list.more = keep_first(list.producers, limits::listed_producers, std::greater(), &ProducerSummary::bytes);
    return list;
}

answer::Producers list_producers(const ShardState& shard) {
    ProducerListing listing(shard);
    while (!listing.read_slice(shard)) continue;
    return listing.result(shard);
}

std::optional<answer::Producers> ProducerListings::go_on(const ShardState& shard, Subscriber lister) {
    constexpr Duration patience = std::chrono::seconds(10);
    std::erase_if(under_way_, [&](const auto& each) { return shard.now - each.second.asked_at > patience; });
    auto found = under_way_.find({shard.id, lister});
    if (found == under_way_.end()) found = under_way_.insert({{shard.id, lister}, {ProducerListing(shard)}}).first;
    found->second.asked_at = shard.now;
    if (!found->second.listing.read_slice(shard)) return std::nullopt;
    return under_way_.extract(found).mapped().listing.result(shard);
}

}  // namespace tandem::runtime
