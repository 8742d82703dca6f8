// One packet to each box, in place of one to each of its lanes (journal/one-beat.md). The frames for a box's other
// lanes go with those for the lane that has this one's number, which hands them on within the box.
#pragma once

#include <vector>

#include "replication/frames.hpp"

namespace tandem {

class SharedPackets {
public:
    explicit SharedPackets(Endpoint self) : self_(self) {}

    // For good, since frames on the direct way would overtake those on this one, and leave gaps.
    void begin(LaneId lanes) { lanes_ = lanes; }
    [[nodiscard]] bool carries_frames_to(Endpoint to) const {
        return lanes_ != 0 && to.lane != self_.lane && to.box != self_.box;
    }

    Buffer& outbox(Endpoint to) {
        const std::size_t place = std::size_t{to.box} * lanes_ + to.lane;
        if (place >= outboxes_.size()) outboxes_.resize(place + 1);
        if (outboxes_[place].empty()) used_.push_back(to);
        return outboxes_[place];
    }
    // Whether it is time for `wrap`, lest a frame grow beyond what a packet can hold.
    [[nodiscard]] static bool is_full(const Buffer& outbox) { return outbox.size() > (std::size_t{4} << 20U); }

    // Empties the outboxes into those that `direct` returns for a box.
    void wrap(const auto& direct) {
        for (const Endpoint to : used_) {
            Buffer& frames = outboxes_[std::size_t{to.box} * lanes_ + to.lane];
            if (frames.empty()) continue;
            wire::put_frame<peer::Any>(direct(to.box), peer::Handed{self_, to.lane, frames.view()});
            frames.clear_after_burst();
        }
        used_.clear();
    }

private:
    Endpoint self_;
    LaneId lanes_ = 0;
    std::vector<Buffer> outboxes_;
    std::vector<Endpoint> used_;
};

}  // namespace tandem
