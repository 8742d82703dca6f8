// Decides, with no I/O, what a host that was told to stop should do next. It waits to be drained only while that can
// help: not when too few boxes would be left, as when the whole cluster stops, or when the cluster is out of reach.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "cluster/map/map.hpp"

namespace tandem {

class Departure {
public:
    enum class Next : std::uint8_t { wait, ask_for_drain, leave };
    struct Facts {
        MapPtr map;
        std::uint64_t incarnation = 0;
        bool map_can_change = false;
        bool can_pass_seat_on = false;  // These two are as in etcd::Seats.
        bool is_needed_beside_silent_seats = false;
    };

    explicit Departure(BoxId self) : self_(self) {}

    // Returns the boxes to tell, whose `on_box_leaving` should then be called. The drain is given up once no copy has
    // left this box for as long as `patience`, or ten times that while one is on its way.
    std::vector<BoxId> begin(const MapPtr& map, Instant now, Duration patience);
    void on_box_leaving(BoxId box, std::uint64_t incarnation) { leaving_[box] = incarnation; }
    void on_drain_refused() { deadline_ = {}; }
    // Only after `begin`.
    Next next(const Facts& facts, Instant now);
    // Of this box, if the map that `next` last saw showed it as draining.
    [[nodiscard]] std::optional<std::size_t> copies_left() const { return copies_left_; }

private:
    void note_progress(const Map& map, Instant now);
    [[nodiscard]] bool is_leaving(const Map& map, BoxId box) const;
    [[nodiscard]] Instant time_to_ask(const Map& map) const;
    [[nodiscard]] bool drain_can_help(const Facts& facts) const;

    BoxId self_;
    std::map<BoxId, std::uint64_t> leaving_;  // With the incarnation that said so.
    Instant began_;
    Duration patience_{};
    Instant progressed_;
    Instant deadline_;
    std::uint64_t counted_version_ = 0;  // Of the map.
    std::optional<std::size_t> copies_left_;
    std::size_t fewest_copies_ = SIZE_MAX;
    Instant needs_map_by_;
    bool asked_ = false;
};

}  // namespace tandem
