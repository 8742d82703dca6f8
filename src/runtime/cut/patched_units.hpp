// The units of a cut that are kept as patches to their processes as those now are. An event usually changes little of a
// large state, and whole copies of all states would take as much fresh memory as the shard, within seconds.
//
// A unit is whole while an entry changes its process, and becomes a patch again when the entry ends. That costs time
// with each change, so it is given up for a process once it has cost about as much as fresh memory for it would
// (journal/backups-without-a-pause.md). Copies may differ in which units they keep so, but not in what those say.
#pragma once

#include <functional>
#include <map>

#include "runtime/cut/saved_units.hpp"
#include "runtime/flow/pacing.hpp"

namespace tandem::runtime {

class PatchedUnits {
public:
    // Appends what the unit would be if the cut were taken now.
    using WritePresent = std::function<void(std::uint64_t unit, Buffer& out)>;

    // A unit that is not worth a patch goes to `whole`.
    PatchedUnits(SavedUnits& whole, const Stopwatch& stopwatch, WritePresent write_present)
        : whole_(whole), stopwatch_(stopwatch), write_present_(std::move(write_present)) {}

    // For a unit that is not in `whole`.
    void before_change(std::uint64_t unit);
    // After each entry. `watch(unit)` sees to it that `before_change` comes again, or returns false if it cannot.
    void end_changes(const std::function<bool(std::uint64_t unit)>& watch);

    [[nodiscard]] bool contains(std::uint64_t unit) const { return units_.contains(unit); }
    void read(std::uint64_t unit, Buffer& out);
    void drop_below(std::uint64_t unit) { units_.erase(units_.begin(), units_.lower_bound(unit)); }
    // A unit has come out wrong, because its process changed unannounced or does not save the same bytes twice.
    [[nodiscard]] bool is_spoilt() const { return is_spoilt_; }

private:
    struct Unit {
        std::uint64_t checksum = 0;  // Of its bytes at the cut.
        Duration cost{};
        Buffer bytes;  // Empty while it is a patch.
        std::string patch;
    };

    ByteView present(std::uint64_t unit);
    bool turn_into_patch(std::uint64_t number, Unit& unit);
    void keep_whole(std::uint64_t number, const Unit& unit);

    SavedUnits& whole_;
    const Stopwatch& stopwatch_;
    WritePresent write_present_;
    std::map<std::uint64_t, Unit> units_;
    std::vector<std::uint64_t> changing_;  // In the running entry.
    std::size_t changing_bytes_ = 0;
    Buffer present_;
    Buffer patch_;
    bool is_spoilt_ = false;
};

}  // namespace tandem::runtime
