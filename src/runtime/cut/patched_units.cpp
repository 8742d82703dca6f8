#include "runtime/cut/patched_units.hpp"

#include "base/hash.hpp"
#include "runtime/cut/patch.hpp"

namespace tandem::runtime {
namespace {

constexpr std::size_t smallest_patched_unit = limits::kib;
constexpr std::size_t largest_patched_unit = limits::mib;     // Saving a larger one twice would hold up its shard.
constexpr std::size_t most_changing_bytes = 8 * limits::mib;  // In one entry.
constexpr std::size_t least_gain = 4;
// On a virtual machine that has not touched the memory before.
constexpr std::chrono::nanoseconds cost_of_a_fresh_byte{8};

}  // namespace

ByteView PatchedUnits::present(std::uint64_t unit) {
    present_.clear_after_burst();
    write_present_(unit, present_);
    return present_.view();
}

void PatchedUnits::before_change(std::uint64_t unit) {
    auto found = units_.find(unit);
    if (found != units_.end() && !found->second.bytes.empty()) return;
    const Instant began = stopwatch_.start();
    const ByteView base = present(unit);
    if (found != units_.end()) {
        apply_patch(base, found->second.patch, found->second.bytes);
    } else {
        if (base.size() < smallest_patched_unit || base.size() > largest_patched_unit) {
            whole_.add(unit, base);
            return present_.clear_after_burst();
        }
        found = units_.emplace(unit, Unit{hash64(base)}).first;
        found->second.bytes.append(base);
    }
    found->second.cost += stopwatch_.since(began);
    changing_bytes_ += found->second.bytes.size();
    changing_bytes_ <= most_changing_bytes ? changing_.push_back(unit) : keep_whole(unit, found->second);
}

void PatchedUnits::end_changes(const std::function<bool(std::uint64_t unit)>& watch) {
    for (const std::uint64_t unit : changing_) {
        const auto found = units_.find(unit);
        if (found != units_.end() && !(watch(unit) && turn_into_patch(unit, found->second)))
            keep_whole(unit, found->second);
    }
    changing_.clear();
    changing_bytes_ = 0;
    present_.clear_after_burst();
}

bool PatchedUnits::turn_into_patch(std::uint64_t number, Unit& unit) {
    if (unit.cost >= cost_of_a_fresh_byte * std::ssize(unit.bytes)) return false;
    const Instant began = stopwatch_.start();
    patch_.clear();
    if (!make_patch(present(number), unit.bytes.view(), unit.bytes.size() / least_gain, patch_)) return false;
    unit.patch = patch_.view();
    unit.bytes = Buffer();
    unit.cost += stopwatch_.since(began);
    return true;
}

void PatchedUnits::keep_whole(std::uint64_t number, const Unit& unit) {
    is_spoilt_ |= !unit.patch.empty() && hash64(unit.bytes.view()) != unit.checksum;
    whole_.add(number, unit.bytes.view());
    units_.erase(number);
}

void PatchedUnits::read(std::uint64_t unit, Buffer& out) {
    const Unit& kept = units_.at(unit);
    const std::size_t start = out.size();
    kept.bytes.empty() ? apply_patch(present(unit), kept.patch, out) : out.append(kept.bytes.view());
    is_spoilt_ |= hash64(out.view().substr(start)) != kept.checksum;
}

}  // namespace tandem::runtime
