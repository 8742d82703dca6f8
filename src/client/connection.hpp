// One conversation with one gateway in the binary protocol: it says hello, batches and checks frames, and knows when
// the gateway has fallen silent. It never reconnects.
#pragma once

#include <poll.h>

#include <span>

#include "client/socket.hpp"
#include "protocol/client_frames.hpp"

namespace tandem::client {

// Frames that are yet to be sent.
class Outbox {
public:
    static constexpr std::size_t full_batch = std::size_t{256} << 10U;

    explicit Outbox(Buffer& batches) : batches_(batches) {}

    template <class Frame>
    void put(const Frame& frame) {
        wire::put_frame<from_client::Any>(frames_, frame);
        if (frames_.size() >= full_batch) seal();
    }

    void seal() {
        if (!frames_.empty()) put_batch(batches_, frames_.view());
        frames_.clear();
    }

private:
    Buffer frames_;
    Buffer& batches_;
};

class Connection {
public:
    Connection(const Target& target, const from_client::Hello& hello, Duration silence_limit, Instant now);

    Outbox& outbox() { return outbox_; }
    void send();

    // Calls `handle` with each frame that has arrived, and returns whether any bytes had.
    template <class Handler>
    bool receive(Instant now, Handler&& handle) {
        const bool heard = listen(now);
        while (const auto frames = next_frames()) {
            if (!wire::for_each_frame<to_client::Any>(*frames, handle).empty()) fail("it sent a malformed frame");
        }
        return heard;
    }

    // Empty while all is well.
    [[nodiscard]] const std::string& failure() const { return failure_.empty() ? socket_.failure() : failure_; }
    void fail(std::string why) { failure_ = std::move(why); }
    void allow_silence(Duration limit) { silence_limit_ = limit; }
    [[nodiscard]] pollfd interest() const;

private:
    bool listen(Instant now);
    std::optional<ByteView> next_frames();

    Socket socket_;
    Outbox outbox_{socket_.outgoing()};
    Buffer incoming_;
    std::size_t handled_ = 0;  // The size of the batch at the front of `incoming_`, once it has been handed out.
    Duration silence_limit_;
    Duration silence_{};
    Instant listened_;
    std::string failure_;
};

// Sleeps until one of the descriptors is ready or the time has passed.
void wait_for(std::span<pollfd> descriptors, Duration longest);

}  // namespace tandem::client
