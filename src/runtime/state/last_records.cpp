#include "runtime/state/last_records.hpp"

#include <algorithm>
#include <bit>

#include "base/hash.hpp"

namespace tandem::runtime {
namespace {

auto hash_of(std::string_view process) {
    return std::bit_cast<std::array<std::uint32_t, 2>>(hash64(process));
}

}  // namespace

RecordNumber LastRecords::find(std::string_view process) const {
    const auto hash = hash_of(process);
    const auto found = std::ranges::lower_bound(sorted_, hash, {}, &Item::hash);
    return found != sorted_.end() && found->hash == hash ? found->last : 0;
}

void LastRecords::add(std::string_view process, RecordNumber last) {
    added_.push_back({hash_of(process), static_cast<std::uint32_t>(last)});
}

void LastRecords::merge() {
    if (added_.empty()) return;
    std::vector<Item> added = std::exchange(added_, {});
    std::ranges::sort(added, {}, &Item::hash);
    std::vector<Item> merged;
    merged.reserve(added.size() + sorted_.size());
    // Of two with one name, the first range's is taken.
    std::ranges::set_union(added, sorted_, std::back_inserter(merged), {}, &Item::hash, &Item::hash);
    sorted_ = std::move(merged);
}

void LastRecords::save(Buffer& out) const {
    wire::put(out, ByteView(reinterpret_cast<const char*>(sorted_.data()), sorted_.size() * sizeof(Item)));
}

void LastRecords::load(wire::Reader& in) {
    const auto bytes = in.get<ByteView>();
    sorted_.resize(bytes.size() / sizeof(Item));
    bytes.copy(reinterpret_cast<char*>(sorted_.data()), sorted_.size() * sizeof(Item));
}

void LastRecords::absorb(wire::Reader& in) {
    LastRecords other;
    other.load(in);
    sorted_.insert(sorted_.end(), other.sorted_.begin(), other.sorted_.end());
    std::ranges::sort(sorted_, std::greater(), [](const Item& item) { return std::pair(item.hash, item.last); });
    sorted_.erase(std::ranges::unique(sorted_, {}, &Item::hash).begin(), sorted_.end());
    std::ranges::reverse(sorted_);
}

}  // namespace tandem::runtime
