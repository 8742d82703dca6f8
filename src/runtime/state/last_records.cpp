#include "runtime/state/last_records.hpp"

#include <algorithm>
#include <bit>

#include "base/hash.hpp"

namespace tandem::runtime {
namespace {

// Before protocol 9 only the items were saved, each with its last number in place of a run. No list of them is so
// short.
constexpr ByteView announces_runs = "r";

auto hash_of(std::string_view process) {
    return std::bit_cast<std::array<std::uint32_t, 2>>(hash64(process));
}

std::uint32_t place_among(const std::vector<RunOfRecords>& runs, const RunOfRecords& run) {
    return static_cast<std::uint32_t>(std::ranges::lower_bound(runs, run) - runs.begin());
}

}  // namespace

std::vector<RunOfRecords> LastRecords::runs_of(std::string_view process) const {
    const Hash hash = hash_of(process);
    if (const auto added = added_.find(hash); added != added_.end()) return added->second;
    std::vector<RunOfRecords> runs;
    for (const Item& item : std::ranges::equal_range(items_, hash, {}, &Item::hash)) runs.push_back(runs_[item.run]);
    return runs;
}

RecordNumber LastRecords::find(std::string_view process) const {
    const std::vector<RunOfRecords> runs = runs_of(process);
    return runs.empty() ? 0 : runs.back().last;
}

std::uint64_t LastRecords::highest_id() const {
    std::uint64_t id = 0;
    const auto raise = [&](const RunOfRecords& run) { id = std::max(id, run.offset + run.last); };
    std::ranges::for_each(runs_, raise);
    for (const auto& [hash, runs] : added_) std::ranges::for_each(runs, raise);
    return id;
}

std::size_t LastRecords::bytes() const {
    std::size_t bytes = size() * sizeof(Item);
    for (std::size_t place = 1; place < runs_.size(); ++place) {
        if (runs_[place].era == runs_[place - 1].era) bytes += sizeof(RunOfRecords);
    }
    return bytes;
}

void LastRecords::add(std::string_view process, std::span<const RunOfRecords> runs) {
    if (!runs.empty()) added_[hash_of(process)].assign(runs.begin(), runs.end());
}

void LastRecords::merge() {
    std::vector<NamedRun> named;
    for (const auto& [hash, runs] : std::exchange(added_, {})) {
        for (const RunOfRecords& run : runs) named.push_back({hash, run});
    }
    if (!named.empty()) combine(from(named), Keep::other);
}

LastRecords LastRecords::from(std::span<const NamedRun> named) {
    LastRecords made;
    std::vector<RunOfRecords> runs;
    for (const NamedRun& each : named) runs.push_back(each.run);
    std::ranges::sort(runs);
    std::ranges::unique_copy(runs, std::back_inserter(made.runs_));
    made.items_.reserve(named.size());
    for (const NamedRun& each : named) made.items_.push_back({each.hash, place_among(made.runs_, each.run)});
    std::ranges::sort(made.items_);
    return made;
}

void LastRecords::combine(LastRecords other, Keep keep) {
    std::vector<RunOfRecords> runs;
    std::ranges::set_union(runs_, other.runs_, std::back_inserter(runs));
    renumber_by(runs);
    other.renumber_by(runs);
    runs_ = std::move(runs);

    const auto take_name = [](std::span<const Item>& items, Hash hash) {
        const auto end = std::ranges::find_if(items, [&](const Item& item) { return item.hash != hash; });
        const std::span<const Item> taken(items.begin(), end);
        items = {end, items.end()};
        return taken;
    };
    std::vector<Item> merged;
    merged.reserve(items_.size() + other.items_.size());
    std::span<const Item> ours = items_;
    for (std::span<const Item> theirs = other.items_; !theirs.empty();) {
        const Hash hash = theirs.front().hash;
        for (; !ours.empty() && ours.front().hash < hash; ours = ours.subspan(1)) merged.push_back(ours.front());
        const std::span<const Item> own = take_name(ours, hash);
        std::span<const Item> kept = take_name(theirs, hash);
        if (keep == Keep::longer && !own.empty() && runs_[own.back().run].last > runs_[kept.back().run].last)
            kept = own;
        merged.insert(merged.end(), kept.begin(), kept.end());
    }
    merged.insert(merged.end(), ours.begin(), ours.end());
    items_ = std::move(merged);
    drop_unused_runs();
}

// `runs` has every run that is in use, and is to replace `runs_`.
void LastRecords::renumber_by(const std::vector<RunOfRecords>& runs) {
    std::vector<std::uint32_t> places;
    places.reserve(runs_.size());
    for (const RunOfRecords& run : runs_) places.push_back(place_among(runs, run));
    for (Item& item : items_) item.run = places[item.run];
}

void LastRecords::drop_unused_runs() {
    std::vector<bool> is_used(runs_.size());
    for (const Item& item : items_) is_used[item.run] = true;
    std::vector<RunOfRecords> used;
    for (std::size_t place = 0; place < runs_.size(); ++place) {
        if (is_used[place]) used.push_back(runs_[place]);
    }
    renumber_by(used);
    runs_ = std::move(used);
}

void LastRecords::put_items(Buffer& out, std::span<const Item> items) {
    wire::put(out, ByteView(reinterpret_cast<const char*>(items.data()), items.size_bytes()));
}

std::vector<LastRecords::Item> LastRecords::items_in(ByteView bytes) {
    std::vector<Item> items(bytes.size() / sizeof(Item));
    bytes.copy(reinterpret_cast<char*>(items.data()), items.size() * sizeof(Item));
    return items;
}

void LastRecords::save(Buffer& out) const {
    if (added_.empty()) return save_merged(out);
    LastRecords whole = *this;
    whole.merge();
    whole.save_merged(out);
}

void LastRecords::save_merged(Buffer& out) const {
    if (std::ranges::any_of(runs_, [](const RunOfRecords& run) { return run.era != 0 || run.offset != 0; })) {
        wire::put(out, announces_runs, runs_);
        return put_items(out, items_);
    }
    std::vector<Item> with_numbers = items_;
    for (Item& item : with_numbers) item.run = static_cast<std::uint32_t>(runs_[item.run].last);
    put_items(out, with_numbers);
}

void LastRecords::load(wire::Reader& in) {
    const auto first = in.get<ByteView>();
    if (first != announces_runs) {
        std::vector<NamedRun> named;
        for (const Item& item : items_in(first)) named.push_back({item.hash, {.last = item.run}});
        *this = from(named);
        return;
    }
    runs_ = in.get<std::vector<RunOfRecords>>();
    items_ = items_in(in.get<ByteView>());
    const auto has_its_run = [&](const Item& item) { return item.run < runs_.size(); };
    if (std::ranges::is_sorted(runs_) && std::ranges::all_of(items_, has_its_run)) return;
    *this = {};
    in.fail();
}

void LastRecords::absorb(wire::Reader& in) {
    LastRecords other;
    other.load(in);
    merge();
    combine(std::move(other), Keep::longer);
}

}  // namespace tandem::runtime
