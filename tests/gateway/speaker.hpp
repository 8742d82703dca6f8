// A client of the binary protocol that says exactly the frames that it is given.
#pragma once

#include <deque>

#include "fixture.hpp"
#include "protocol/client_frames.hpp"

namespace tandem {

template <class... Frames>
std::string frames_of(const Frames&... frames) {
    Buffer bytes;
    (wire::put_frame<from_client::Any>(bytes, frames), ...);
    return std::string(bytes.view());
}

inline std::string batch_of(ByteView frames) {
    Buffer batch;
    put_batch(batch, frames);
    return std::string(batch.view());
}

class Speaker {
public:
    Speaker(Socket socket, ByteView token) : socket_(std::move(socket)) {
        socket_.send(client_preamble);
        say(from_client::Hello{token, "p"});
    }

    template <class... Frames>
    void say(const Frames&... frames) {
        socket_.send(batch_of(frames_of(frames...)));
    }
    Socket& socket() { return socket_; }

    // The earliest frame of that kind that has not been taken yet.
    template <class Frame>
    Frame next() {
        for (;; read_batch()) {
            const auto found =
                std::ranges::find_if(frames_, [](auto& any) { return std::holds_alternative<Frame>(any); });
            if (found == frames_.end()) continue;
            Frame frame = std::get<Frame>(*found);
            frames_.erase(found);
            return frame;
        }
    }

    to_client::Any next_of_any_kind() {
        while (frames_.empty()) read_batch();
        to_client::Any frame = frames_.front();
        frames_.pop_front();
        return frame;
    }

private:
    void read_batch() {
        NextBatch batch;
        while ((batch = next_batch(socket_.received, max_client_batch_bytes)).state != NextBatch::State::whole) {
            if (!socket_.receive()) throw std::runtime_error("the connection ended");
        }
        wire::for_each_frame<to_client::Any>(batches_.emplace_back(batch.frames),
                                             [&](const auto& frame) { frames_.emplace_back(frame); });
        socket_.received.erase(0, batch.bytes_taken());
    }

    Socket socket_;
    std::deque<std::string> batches_;  // The frames point into these.
    std::deque<to_client::Any> frames_;
};

}  // namespace tandem
