// One conversation with one gateway in the binary protocol: it says hello, batches and checks frames, and knows for how
// long the gateway has been silent. It never reconnects.
#pragma once

#include <poll.h>

#include <algorithm>
#include <functional>
#include <span>

#include "client/batching.hpp"
#include "client/socket.hpp"
#include "protocol/client_frames.hpp"

namespace tandem::client {

constexpr std::string_view fell_silent = "it fell silent";

// Of a fault that sending again cannot cure.
inline ClientError::Kind kind_of(to_client::Fault fault) {
    return fault == to_client::Fault::unauthorized ? ClientError::Kind::denied : ClientError::Kind::refused;
}

// Frames that are yet to be sent.
class Outbox {
public:
    static constexpr std::size_t full_batch = std::size_t{256} << 10U;

    explicit Outbox(Buffer& batches) : batches_(batches) {}

    template <class Frame>
    void put(const Frame& frame) {
        const std::size_t before = frames_.size();
        wire::put_frame<from_client::Any>(frames_, frame);
        queued_.bytes += frames_.size() - before;
        queued_.inputs += std::is_same_v<Frame, from_client::Input> ? 1 : 0;
        queued_.has_other_calls |=
            !std::is_same_v<Frame, from_client::Input> && !std::is_same_v<Frame, from_client::Received>;
        if (frames_.size() >= full_batch) seal();
    }

    void seal() {
        if (!frames_.empty()) put_batch(batches_, frames_.view());
        frames_.clear();
    }

    // What has been put since the last `take_queued`.
    [[nodiscard]] const Batching::Queued& queued() const { return queued_; }
    Batching::Queued take_queued() { return std::exchange(queued_, {}); }

private:
    Batching::Queued queued_;
    Buffer frames_;
    Buffer& batches_;
};

class Connection {
public:
    // It fails by itself only after 3 s of silence, or twenty times the `usual` limit. Leaving sooner is its owner's
    // choice.
    Connection(const Target& target, const from_client::Hello& hello, Duration usual, Instant now,
               bool even_if_held = false);

    Outbox& outbox() { return outbox_; }
    void send();
    // The socket has yet to take some of what was sent.
    [[nodiscard]] bool is_blocked() const { return socket_.is_blocked(); }
    // Asks the gateway to speak now.
    void ping();
    // Boxes that `tandem recover` has removed may run on, with an earlier history. The first call asks the gateway for
    // its own, and a later one fails the connection if that is before `latest`. Returns the later of the two.
    std::uint64_t keep_to_history(std::uint64_t latest);
    // The gateway says Goodbye if its cluster lacks what the client had seen at that mark. Only after the above.
    void show_mark(std::uint64_t mark) { outbox_.put(from_client::History{mark}); }
    [[nodiscard]] std::uint64_t mark() const { return mark_; }

    // Calls `handle` with each frame but Welcome, Outlook, History, Mark and Goodbye, and returns whether any bytes
    // had arrived. Each batch is shown to `foresee` first.
    template <class Handler>
    bool receive(Instant now, Handler&& handle, const std::function<void(ByteView)>& foresee = nullptr) {
        const bool heard = listen(now);
        const wire::Overloaded take{[this](const to_client::Welcome& welcome) { on(welcome); },
                                    [this](const to_client::Outlook& told) { on(told); },
                                    [this](const to_client::History& told) { history_ = told.history; },
                                    [this](const to_client::Mark& told) { mark_ = told.mark; },
                                    [this](const to_client::Goodbye& goodbye) { on(goodbye); },
                                    [&](const auto& frame) { handle(frame); }};
        while (const auto frames = next_frames()) {
            if (foresee) foresee(*frames);
            if (!wire::for_each_frame<to_client::Any>(*frames, take).empty()) fail("it sent a malformed frame");
        }
        return heard;
    }

    // Empty while all is well.
    [[nodiscard]] const std::string& failure() const { return failure_.empty() ? socket_.failure() : failure_; }
    [[nodiscard]] bool is_welcomed() const { return is_welcomed_; }
    // These are as its gateway last said. One of 0.6.1 says nothing, and they are then false.
    [[nodiscard]] bool is_robbed() const { return is_robbed_; }
    [[nodiscard]] bool has_room() const { return has_room_; }
    [[nodiscard]] bool misses(const Connection& other) const { return std::ranges::count(missed_, other.box_) != 0; }
    [[nodiscard]] bool shares_zone_with(const Connection& other) const {
        return !zone_.empty() && zone_ == other.zone_;
    }
    // The failure is one that every box would repeat.
    [[nodiscard]] bool is_turned_away() const { return is_turned_away_; }
    [[nodiscard]] Duration silence() const { return silence_; }
    [[nodiscard]] Duration round_trip() const { return socket_.shortest_round_trip(); }
    // The longest silence since the last call after which the gateway, once it had said Welcome, spoke again.
    Duration take_broken_silence() { return std::exchange(broken_silence_, {}); }
    // Gives up on a gateway, and on whatever has not reached it. It can still be heard until this is destroyed.
    void abandon();
    void fail(std::string why) { failure_ = std::move(why); }
    [[nodiscard]] pollfd interest() const;

private:
    void on(const to_client::Welcome& welcome);
    void on(const to_client::Outlook& outlook);
    void on(const to_client::Goodbye& goodbye);
    bool listen(Instant now);
    bool are_packets_arriving();
    std::optional<ByteView> next_frames();

    Socket socket_;
    Outbox outbox_{socket_.outgoing()};
    Buffer incoming_;
    std::size_t handled_ = 0;  // The size of the batch at the front of `incoming_`, once it has been handed out.
    Duration silence_limit_;
    Duration silence_{};
    Duration broken_silence_{};
    std::optional<std::uint64_t> arrivals_;  // The socket's count, if it has been looked at in this silence.
    Instant listened_;
    std::optional<std::uint64_t> history_;  // The gateway has this one or a later.
    std::uint64_t mark_ = 0;
    std::string box_;
    std::string zone_;
    std::vector<std::string> missed_;
    bool is_robbed_ = false;
    bool has_room_ = false;
    bool is_welcomed_ = false;
    bool is_turned_away_ = false;
    std::string failure_;
};

// Sleeps until one of the descriptors is ready or the time has passed.
void wait_for(std::span<pollfd> descriptors, Duration longest);

}  // namespace tandem::client
