#include "runtime/serve/producer_listing.hpp"

#include <algorithm>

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

}  // namespace

answer::Numbers find_numbers(ShardState& shard, const request::FindNumbers& query) {
    answer::Numbers page;
    const auto add = [&](const Process& process) {
        if (!process.name.starts_with(query.process) || process.name <= query.after) return;
        const std::uint64_t seq = process.producers.numbering(query.producer).seq;
        if (seq != 0) page.numbers.push_back({process.name, seq + 1});
    };
    if (query.is_prefix) {
        shard.processes.peek_at_each(add);
    } else if (const Process* const process = shard.processes.find(query.process)) {
        add(*process);
    }
    page.more = keep_first(page.numbers, limits::listed_processes, std::less(), &answer::Numbers::Next::process);
    return page;
}

answer::Producers list_producers(const ShardState& shard) {
    std::map<ProducerId, ProducerSummary> by_id;
    shard.processes.peek_at_each([&](const Process& process) {
        process.producers.for_each([&](ProducerId producer, std::size_t bytes) {
            ProducerSummary& summary = by_id[producer];
            ++summary.processes;
            summary.bytes += bytes;
        });
    });
    answer::Producers list;
    for (const auto& [id, summary] : by_id) {
        list.producers.push_back({id, std::string(shard.producer_names.of(id)), summary.processes, summary.bytes});
    }
    list.more = keep_first(list.producers, limits::listed_producers, std::greater(), &ProducerSummary::bytes);
    return list;
}

}  // namespace tandem::runtime
