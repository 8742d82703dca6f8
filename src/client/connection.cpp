#include "client/connection.hpp"

#include <fmt/core.h>

#include <limits>

namespace tandem::client {

Connection::Connection(const Target& target, const from_client::Hello& hello, Duration usual, Instant now,
                       bool even_if_held)
    : socket_(target), silence_limit_(std::max<Duration>(20 * usual, std::chrono::seconds(3))), listened_(now) {
    socket_.outgoing().append(client_preamble);
    outbox_.put(hello);
    outbox_.put(from_client::Unsubscribe{client_knows::more | client_knows::outlook |
                                         (even_if_held ? client_knows::even_if_held : 0)});
}

void Connection::send() {
    outbox_.take_queued();
    outbox_.seal();
    socket_.send();
}

void Connection::ping() {
    outbox_.put(from_client::Ping{});
    send();
}

std::uint64_t Connection::keep_to_history(std::uint64_t latest) {
    if (!history_) outbox_.put(from_client::History{history_.emplace(latest)});
    if (*history_ < latest) fail("the cluster has been recovered, and it has not heard of that");
    return std::max(*history_, latest);
}

pollfd Connection::interest() const {
    pollfd wanted{.fd = socket_.fd(), .events = POLLIN};
    if (socket_.is_blocked()) wanted.events |= POLLOUT;
    return wanted;
}

bool Connection::listen(Instant now) {
    const bool heard = socket_.receive(incoming_);
    // A long gap between two looks is this program's own stall, perhaps in mid-handshake, and accuses nobody.
    const Duration gap = std::min(now - std::exchange(listened_, now), client_heartbeat_interval);
    silence_ += gap;
    if (heard) arrivals_.reset();
    if (heard || (silence_ > client_heartbeat_interval && are_packets_arriving())) {
        if (is_welcomed_) broken_silence_ = std::max(broken_silence_, silence_);
        silence_ = {};
    }
    if (silence_ >= silence_limit_ && failure().empty()) fail(std::string(fell_silent));
    return heard;
}

// On a slow link a TLS record can take longer than a heartbeat to arrive, and on a lossy one all waits behind a hole.
bool Connection::are_packets_arriving() {
    const std::optional<std::uint64_t> before = std::exchange(arrivals_, socket_.arrivals());
    return before && before != arrivals_;
}

void Connection::on(const to_client::Welcome& welcome) {
    is_welcomed_ = true;
    box_ = welcome.box;
}

void Connection::on(const to_client::Outlook& outlook) {
    zone_ = outlook.zone;
    is_robbed_ = outlook.is_robbed;
    has_room_ = outlook.has_room;
    missed_.assign(outlook.missed.begin(), outlook.missed.end());
}

void Connection::on(const to_client::Goodbye& goodbye) {
    fail(fmt::format("it said: {}", goodbye.detail));
    is_turned_away_ = goodbye.fault != to_client::Fault::busy && goodbye.fault != to_client::Fault::unknown;
}

void Connection::abandon() {
    socket_.discard_on_close();
}

std::optional<ByteView> Connection::next_frames() {
    incoming_.consume(std::exchange(handled_, 0));
    if (!failure_.empty()) return std::nullopt;
    const NextBatch batch = next_batch(incoming_.view(), std::numeric_limits<std::int32_t>::max());
    if (batch.state == NextBatch::State::whole) {
        handled_ = batch.bytes_taken();
        return batch.frames;
    }
    if (batch.state != NextBatch::State::incomplete) fail("it sent a damaged batch");
    return std::nullopt;
}

void wait_for(std::span<pollfd> descriptors, Duration longest) {
    const auto nanoseconds = std::chrono::nanoseconds(std::max(longest, Duration{})).count();
    const timespec timeout{.tv_sec = nanoseconds / std::nano::den, .tv_nsec = nanoseconds % std::nano::den};
    ::ppoll(descriptors.data(), descriptors.size(), &timeout, nullptr);
}

}  // namespace tandem::client
