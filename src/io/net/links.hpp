// One thread's links for one service. Packets arrive whole and in order, or `on_link_fault` says that some may be lost.
// No call blocks. A link opens when either end first has something to send, and again after each break.
// TCP doubles its pause with each loss, so a link that is stuck is dialled afresh, and whichever moves first is kept.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "base/buffer.hpp"
#include "base/check.hpp"
#include "base/ids.hpp"
#include "base/side_job.hpp"
#include "io/net/listener.hpp"

namespace tandem::net {

constexpr std::size_t max_packet_bytes = std::size_t{64} << 20U;

enum class LinkFault : std::uint8_t {
    broke,        // An open connection was closed or reset, or made no progress for seconds.
    replaced,     // A new connection has taken the place of one that was stuck.
    refused,      // Nothing listens at the peer's address, so its host is not running.
    unreachable,  // Dialling timed out, the address is unknown, or the peer turned us away.
    overflowed,   // A packet was dropped because too much was waiting for this peer. The link stays.
};

// Both may call `outbox` and `flush`.
class LinkHandler {
public:
    virtual ~LinkHandler() = default;

    // `packet` is one flushed outbox, and is valid during this call only.
    virtual void on_packet(Endpoint from, ByteView packet) = 0;
    virtual void on_link_fault(Endpoint peer, LinkFault fault) = 0;
};

struct LinkCounters {
    std::uint64_t packets_to_own_box = 0;  // They never reach the network, so the next two leave them out.
    std::uint64_t packets_sent = 0;
    std::uint64_t bytes_sent = 0;
    std::uint64_t bytes_received = 0;
};

class Links {
public:
    // At most one for each (service, lane); use lane 0 for a service that has no lanes. It may be made on any thread.
    // A peer's packets are dropped while more than `backlog_limit` bytes wait for it.
    Links(Listener& listener, Service service, LaneId lane = 0, std::size_t backlog_limit = max_packet_bytes);
    Links(const Links&) = delete;
    Links& operator=(const Links&) = delete;
    ~Links();

    // Each outbox passes through this as it is flushed. The result need last only until the next call.
    using Packer = std::function<ByteView(Endpoint to, ByteView outbox)>;
    // With `offer`, another thread may call it too, but only during `flush`, and its result is then for that thread.
    using Offer = std::function<void(const std::shared_ptr<SideJob>&)>;
    void pack_with(Packer packer, Offer offer = nullptr);

    // Append to this. Ask again after each `flush`. Any endpoint will do, this one included.
    // A large outbox is sent first, since a packet over the limit would be lost however often it was repeated.
    Buffer& outbox(Endpoint to) {
        TANDEM_CHECK(to.lane < lanes_);
        const std::size_t place = std::size_t{to.box} * lanes_ + to.lane;
        if (place >= open_outboxes_.size() || open_outboxes_[place] == nullptr) return open_outbox(to);
        if (open_outboxes_[place]->size() > max_packet_bytes / 8) flush({&to, 1});
        return *open_outboxes_[place];
    }
    // Sends each outbox that is not empty as one packet. What cannot leave yet is sent by later calls of `poll`.
    void flush();
    // The same for some peers only. The others' outboxes go on filling.
    void flush(std::span<const Endpoint> only);
    // Gives back the memory of earlier packets, for links that will be silent for long. Not from inside a handler.
    void shrink_buffers();
    // Bytes that were flushed but that the kernel has not taken yet.
    [[nodiscard]] std::size_t backlog(Endpoint to) const;
    [[nodiscard]] bool is_congested(Endpoint to) const { return backlog(to) > max_packet_bytes / 4; }
    // With those that are not flushed, and those that the peer's kernel has not acknowledged.
    [[nodiscard]] std::size_t undelivered_bytes(Endpoint to) const;
    // The kernel has timed out on what it last sent to that peer.
    [[nodiscard]] bool is_losing_packets(Endpoint to) const;
    // The shortest of late. Zero if there is no connection.
    [[nodiscard]] Duration round_trip(Endpoint to) const;
    // When the oldest bytes were flushed that each peer's kernel lacked at the last check, to a tenth of a second.
    [[nodiscard]] std::vector<std::pair<Endpoint, Instant>> undelivered_since() const;

    // Readable (level-triggered) whenever `poll` has work.
    [[nodiscard]] int fd() const;
    // Does a bounded amount of the work that is ready.
    void poll(LinkHandler& handler);

    [[nodiscard]] const LinkCounters& counters() const;

private:
    class Peers;

    Buffer& open_outbox(Endpoint to);

    LaneId lanes_;
    std::vector<Buffer*> open_outboxes_;  // Those asked for since the last flush.
    std::unique_ptr<Peers> peers_;
};

}  // namespace tandem::net
