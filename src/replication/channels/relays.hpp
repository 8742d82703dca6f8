// In a large cluster, carries the frames that any lane may send to any other along a row of the grid and then a column.
// A box then exchanges packets with about twice the square root of the number of boxes, however many it hears from.
// A late neighbour is avoided for a while. Each hop keeps what it has lately sent, and sends that again when the way
// changes, so a frame is seldom lost and is not overtaken. The receiver drops the repeats.
#pragma once

#include <deque>
#include <vector>

#include "replication/channels/grid.hpp"
#include "replication/frames.hpp"

namespace tandem {

struct LaneContext;

class Relays {
public:
    explicit Relays(LaneContext& lane) : lane_(lane) {}

    // Takes up the lane's map, and returns the neighbours that the lane must watch.
    std::vector<Endpoint> follow_map();
    void sweep();

    [[nodiscard]] bool are_in_use() const { return !next_hops_.empty(); }
    template <class Frame>
    void send(Endpoint to, const Frame& frame) {
        encoded_.clear();
        wire::put_frame<peer::Any>(encoded_, frame);
        send_encoded(to);
    }
    // Around a link that may be cut, in a cluster of any size.
    template <class Frame>
    void send_through(BoxId relay, Endpoint to, const Frame& frame) {
        encoded_.clear();
        wire::put_frame<peer::Any>(encoded_, frame);
        send_encoded_through(relay, to);
    }
    // True if it is for this lane, and new. One for another lane is passed on.
    bool take(const peer::Relayed& relayed);

private:
    struct Neighbour {
        Instant late_until;    // It carries nothing for others, if another can.
        Instant silent_until;  // Not even its own frames go straight to it.
    };
    enum class Fitness : std::uint8_t { sound, late, unusable };
    struct Sender {
        std::uint32_t run = 0;
        std::uint64_t highest = 0;
    };
    struct Batch {
        Instant began;
        Buffer frames;  // Of peer::Relayed.
    };

    void send_encoded(Endpoint to);
    void send_encoded_through(BoxId relay, Endpoint to);
    void pass_on(const peer::Relayed& relayed);
    Buffer& outbox_towards(const peer::Relayed& relayed);
    [[nodiscard]] Endpoint next_hop(const peer::Relayed& relayed) const;
    void forget_old_frames();
    void note_late_neighbours();
    [[nodiscard]] Fitness fitness_of(BoxId box) const;
    [[nodiscard]] BoxId choose_next_hop(BoxId to) const;
    void choose_next_hops();

    LaneContext& lane_;
    Grid grid_;
    std::vector<BoxId> watched_;
    std::vector<Neighbour> neighbours_;  // By box, like the next two.
    std::vector<Fitness> fitness_;
    std::vector<BoxId> next_hops_;  // Empty in a small cluster.
    std::vector<Sender> senders_;   // By box and lane.
    std::deque<Batch> sent_;        // One for each sweep. Never empty while relays are in use.
    Buffer encoded_;
    std::uint32_t run_ = 0;
    std::uint64_t last_number_ = 0;
};

}  // namespace tandem
