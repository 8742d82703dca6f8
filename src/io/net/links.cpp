#include "io/net/links.hpp"

#include <sys/epoll.h>
#include <sys/timerfd.h>

#include <array>

#include "base/ages.hpp"
#include "base/multiples.hpp"
#include "base/os/send_progress.hpp"
#include "base/wire.hpp"
#include "io/net/switchboard.hpp"

namespace tandem::net {
namespace {

constexpr Duration check_gap = std::chrono::milliseconds(100);
constexpr unsigned checks_until_stuck = 2;
constexpr std::size_t least_offered_bytes = std::size_t{256} << 10U;  // Packing them takes about a millisecond.

// Of the bytes sent on one connection.
struct Delivery {
    std::uint64_t acknowledged = 0;
    unsigned checks_without_progress = 0;
    bool redialling = false;
};

struct Peer {
    Endpoint endpoint;
    Buffer outbox;
    Shrinker shrinker;
    std::shared_ptr<SideJob> packing;  // Of the outbox, in place. Only within a flush.
    std::unique_ptr<Connection> connection;
    std::uint64_t connections_seen = 0;
    bool awaiting_room = false;        // The socket is full, and is polled for writing.
    std::vector<std::string> waiting;  // Flushed while there is no connection. Not empty means that we have dialled.
    std::size_t waiting_bytes = 0;
    bool sending = false;  // It is among those whose delivery is checked.
    Delivery delivery;
    Ages ages;  // Of the connection's bytes, as the checks have seen them.
    std::optional<Instant> undelivered_since;
};

std::size_t backlog_of(const Peer& peer) {
    return peer.connection ? peer.connection->unsent() : peer.waiting_bytes;
}

std::vector<std::string> take_waiting(Peer& peer) {
    peer.waiting_bytes = 0;
    return std::exchange(peer.waiting, {});
}

}  // namespace

class Links::Peers {
public:
    Peers(Switchboard& switchboard, Line line, std::size_t backlog_limit)
        : switchboard_(switchboard), line_(line), self_{switchboard.self(), line.lane}, backlog_limit_(backlog_limit) {
        watch(EPOLL_CTL_ADD, inbox_->fd(), EPOLLIN, nullptr);
        watch(EPOLL_CTL_ADD, check_timer_.get(), EPOLLIN, &check_timer_);
        switchboard_.attach(line_, inbox_);
    }

    [[nodiscard]] int fd() const { return epoll_.get(); }
    [[nodiscard]] const LinkCounters& counters() const { return counters_; }

    void pack_with(Packer packer, Offer offer) {
        packer_ = std::move(packer);
        offer_ = std::move(offer);
    }

    [[nodiscard]] const Peer* find(Endpoint endpoint) const {
        const std::size_t place = place_of(endpoint);
        return place < peers_.size() ? peers_[place].get() : nullptr;
    }

    [[nodiscard]] std::vector<std::pair<Endpoint, Instant>> undelivered_since() const {
        std::vector<std::pair<Endpoint, Instant>> late;
        for (const Peer* peer : sending_) {
            if (peer->undelivered_since) late.emplace_back(peer->endpoint, *peer->undelivered_since);
        }
        return late;
    }

    Buffer& open_outbox(Endpoint to, std::vector<Buffer*>& open_outboxes) {
        Peer& peer = peer_at(to);
        open_outboxes.resize(peers_.size());
        open_outboxes[place_of(to)] = &peer.outbox;
        opened_.push_back(&peer);
        return peer.outbox;
    }

    void flush(std::vector<Buffer*>& open_outboxes) {
        if (offer_) offer_packing();
        for (Peer* const peer : opened_) {
            open_outboxes[place_of(peer->endpoint)] = nullptr;
            send_outbox(*peer);
        }
        opened_.clear();
    }

    void flush(std::span<const Endpoint> only) {
        for (const Endpoint to : only) send_outbox(peer_at(to));
    }

    void shrink_buffers() {
        for (const auto& peer : peers_) {
            if (peer) peer->shrinker.shrink(peer->outbox);
            if (peer && peer->connection) peer->connection->shrink_buffers();
        }
    }

    void poll(LinkHandler& handler) {
        const int count = ::epoll_wait(fd(), ready_.data(), static_cast<int>(ready_.size()), 0);
        for (const epoll_event& event : std::span(ready_).first(static_cast<std::size_t>(std::max(count, 0)))) {
            if (event.data.ptr == nullptr) {
                take_notices(handler);
            } else if (event.data.ptr == &check_timer_) {
                check_deliveries();
            } else if (auto* const peer = static_cast<Peer*>(event.data.ptr); peer->connection) {
                serve(*peer, event.events, handler);
            }
        }
    }

private:
    static constexpr std::size_t scratch_bytes = std::size_t{2} << 20U;
    using Scratch = std::array<char, scratch_bytes>;

    [[nodiscard]] std::size_t place_of(Endpoint endpoint) const {
        return std::size_t{endpoint.box} * lanes_ + endpoint.lane;
    }

    Peer& peer_at(Endpoint endpoint) {
        const std::size_t place = place_of(endpoint);
        if (place >= peers_.size()) peers_.resize(place + 1);
        if (!peers_[place]) peers_[place] = std::make_unique<Peer>(Peer{.endpoint = endpoint});
        return *peers_[place];
    }

    void watch(int operation, int descriptor, std::uint32_t events, void* owner) const {
        epoll_event event{.events = events, .data = {.ptr = owner}};
        os::checked(::epoll_ctl(fd(), operation, descriptor, &event), "cannot poll a link");
    }

    // The other thread begins with the last, so the two meet only once.
    void offer_packing() {
        std::size_t bytes = 0;
        for (const Peer* peer : opened_) bytes += peer->outbox.size();
        if (bytes < least_offered_bytes) return;
        for (auto place = opened_.rbegin(); place != opened_.rend(); ++place) {
            Peer& peer = **place;
            if (!peer.outbox.empty())
                offer_(peer.packing = std::make_shared<SideJob>([this, &peer] { pack_in_place(peer); }));
        }
    }

    void pack_in_place(Peer& peer) const {
        const ByteView packet = packer_(peer.endpoint, peer.outbox.view());
        if (packet.data() == peer.outbox.data()) return;
        peer.outbox.clear();
        peer.outbox.append(packet);
    }

    void send_outbox(Peer& peer) {
        const std::shared_ptr<SideJob> packing = std::exchange(peer.packing, nullptr);
        if (packing) packing->finish();
        if (peer.outbox.empty()) return;
        send(peer, packer_ && !packing ? packer_(peer.endpoint, peer.outbox.view()) : peer.outbox.view());
        peer.shrinker.consume(peer.outbox, peer.outbox.size());
    }

    void send(Peer& peer, ByteView packet) {
        if (packet.size() > max_packet_bytes || backlog_of(peer) > backlog_limit_) {
            return inbox_->post({peer.endpoint, LinkFault::overflowed});
        }
        if (peer.endpoint.box == self_.box) return send_within_box(peer.endpoint, packet);
        ++counters_.packets_sent;
        counters_.bytes_sent += packet.size();
        if (peer.connection) {
            peer.connection->enqueue(packet);
            if (!peer.awaiting_room) transmit(peer);
        } else {
            if (peer.waiting.empty()) switchboard_.dial(line_, peer.endpoint, peer.connections_seen);
            peer.waiting.emplace_back(packet);
            peer.waiting_bytes += packet.size();
        }
    }

    // A box's lanes are threads of one process, so this needs no socket, cipher or checksum.
    void send_within_box(Endpoint to, ByteView packet) {
        const std::shared_ptr<Inbox> inbox = switchboard_.inbox_of({line_.service, to.lane});
        if (!inbox) return inbox_->post({to, LinkFault::unreachable});
        if (inbox->packet_bytes > backlog_limit_) return inbox_->post({to, LinkFault::overflowed});
        ++counters_.packets_to_own_box;
        inbox->packet_bytes += packet.size();
        inbox->post({self_, std::string(packet)});
    }

    // Setting the timer also clears its readiness.
    // On multiples of the clock, at which a quiet thread wakes anyway.
    void set_check_timer(bool is_wanted) const {
        const Instant now = steady_now();
        const std::chrono::nanoseconds delay =
            is_wanted ? next_multiple(now + check_gap / 2, check_gap) - now : Duration{};
        const itimerspec once{.it_value = {.tv_nsec = delay.count()}};
        ::timerfd_settime(check_timer_.get(), 0, &once, nullptr);
    }

    void check_deliveries() {
        std::erase_if(sending_, [&](Peer* peer) {
            peer->sending = peer->connection && check_delivery(*peer);
            return !peer->sending;
        });
        set_check_timer(!sending_.empty());
    }

    // False once all is delivered.
    bool check_delivery(Peer& peer) {
        const os::SendProgress progress = os::send_progress(peer.connection->fd());
        const std::uint64_t undelivered = progress.outstanding ? progress.unacknowledged + backlog_of(peer) : 0;
        peer.ages.forget_through(progress.acknowledged);
        peer.undelivered_since = peer.ages.arrival_after(progress.acknowledged);
        if (undelivered != 0) peer.ages.reach(progress.acknowledged + undelivered, steady_now());
        Delivery& delivery = peer.delivery;
        if (progress.acknowledged != delivery.acknowledged || !progress.outstanding) {
            if (delivery.redialling) switchboard_.hang_up(line_, peer.endpoint);
            delivery = {.acknowledged = progress.acknowledged};
        } else if (++delivery.checks_without_progress >= checks_until_stuck && progress.timed_out) {
            if (!std::exchange(delivery.redialling, true))
                switchboard_.dial(line_, peer.endpoint, peer.connections_seen);
        }
        return progress.outstanding;
    }

    void transmit(Peer& peer) {
        if (!std::exchange(peer.sending, true)) {
            if (sending_.empty()) set_check_timer(true);
            sending_.push_back(&peer);
        }
        peer.connection->transmit();
        const bool full = peer.connection->unsent() != 0;
        if (std::exchange(peer.awaiting_room, full) == full) return;
        watch(EPOLL_CTL_MOD, peer.connection->fd(), full ? EPOLLIN | EPOLLOUT : EPOLLIN, &peer);
    }

    void serve(Peer& peer, std::uint32_t events, LinkHandler& handler) {
        if ((events & EPOLLOUT) != 0) transmit(peer);
        if (events == EPOLLOUT) return;
        if (peer.connection->receive(*scratch_)) return deliver(peer, handler);
        disconnect(peer);
        handler.on_link_fault(peer.endpoint, LinkFault::broke);
    }

    void deliver(Peer& peer, LinkHandler& handler) {
        PacketReader& packets = peer.connection->packets();
        while (const auto packet = packets.next()) deliver(peer, *packet, handler);
        if (!packets.damaged()) return;
        disconnect(peer);
        handler.on_link_fault(peer.endpoint, LinkFault::broke);
    }

    void deliver(const Peer& peer, ByteView packet, LinkHandler& handler) {
        if (line_.service != Service::control && switchboard_.is_shut_out(peer.endpoint.box)) return;
        counters_.bytes_received += packet.size();
        handler.on_packet(peer.endpoint, packet);
    }

    void disconnect(Peer& peer) const {
        // Closing alone would leave it polled while a child that is being started still has a copy.
        watch(EPOLL_CTL_DEL, peer.connection->fd(), 0, nullptr);
        peer.connection.reset();
        peer.awaiting_room = false;
        peer.delivery = {};
        peer.ages = {};
        peer.undelivered_since.reset();
    }

    void take_notices(LinkHandler& handler) {
        inbox_->take(notices_);
        for (Notice& notice : notices_) {
            Peer& peer = peer_at(notice.peer);
            std::visit(wire::Overloaded{
                           [&](std::unique_ptr<Connection>& fresh) { connect(peer, std::move(fresh), handler); },
                           [&](const std::string& packet) {
                               inbox_->packet_bytes -= packet.size();
                               deliver(peer, packet, handler);
                           },
                           [&](LinkFault fault) { report(peer, fault, handler); },
                       },
                       notice.what);
        }
        notices_.clear();
    }

    static void report(Peer& peer, LinkFault fault, LinkHandler& handler) {
        if (fault != LinkFault::overflowed) {
            peer.delivery.redialling = false;
            if (peer.connection) return;  // It may yet move, and then nothing is lost.
            take_waiting(peer);
        }
        handler.on_link_fault(peer.endpoint, fault);
    }

    // Either end dials only when it has no connection or a stuck one.
    void connect(Peer& peer, std::unique_ptr<Connection> fresh, LinkHandler& handler) {
        const bool replaced = peer.connection != nullptr;
        if (replaced) disconnect(peer);
        peer.connection = std::move(fresh);
        ++peer.connections_seen;
        if (line_.service == Service::log) os::send_bursts_unpaced(peer.connection->fd());
        watch(EPOLL_CTL_ADD, peer.connection->fd(), EPOLLIN, &peer);
        for (const std::string& packet : take_waiting(peer)) peer.connection->enqueue(packet);
        transmit(peer);
        if (replaced) handler.on_link_fault(peer.endpoint, LinkFault::replaced);
        deliver(peer, handler);  // Whatever came in with the handshake.
    }

    Switchboard& switchboard_;
    const Line line_;
    const Endpoint self_;
    const LaneId lanes_ = switchboard_.lanes();
    const std::size_t backlog_limit_;
    os::Fd epoll_{os::checked(::epoll_create1(EPOLL_CLOEXEC), "cannot create an epoll set")};
    os::Fd check_timer_{os::checked(::timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC), "cannot create a timer")};
    std::shared_ptr<Inbox> inbox_ = std::make_shared<Inbox>();
    std::vector<Notice> notices_;
    std::vector<std::unique_ptr<Peer>> peers_;
    std::vector<Peer*> opened_;
    std::vector<Peer*> sending_;
    std::array<epoll_event, 128> ready_{};
    std::unique_ptr<Scratch> scratch_ = std::make_unique_for_overwrite<Scratch>();
    LinkCounters counters_;
    Packer packer_;
    Offer offer_;
};

Links::Links(Listener& listener, Service service, LaneId lane, std::size_t backlog_limit)
    : lanes_(listener.switchboard_->lanes()),
      peers_(std::make_unique<Peers>(*listener.switchboard_, Line{service, lane}, backlog_limit)) {}

Links::~Links() = default;

void Links::pack_with(Packer packer, Offer offer) {
    peers_->pack_with(std::move(packer), std::move(offer));
}

Buffer& Links::open_outbox(Endpoint to) {
    return peers_->open_outbox(to, open_outboxes_);
}

void Links::flush() {
    peers_->flush(open_outboxes_);
}

void Links::flush(std::span<const Endpoint> only) {
    peers_->flush(only);
}

void Links::shrink_buffers() {
    peers_->shrink_buffers();
}

std::size_t Links::backlog(Endpoint to) const {
    const Peer* peer = peers_->find(to);
    return peer != nullptr ? backlog_of(*peer) : 0;
}

std::size_t Links::undelivered_bytes(Endpoint to) const {
    const Peer* peer = peers_->find(to);
    if (peer == nullptr) return 0;
    const std::size_t in_kernel = peer->connection ? os::unacknowledged_bytes(peer->connection->fd()) : 0;
    return peer->outbox.size() + backlog_of(*peer) + in_kernel;
}

bool Links::is_losing_packets(Endpoint to) const {
    const Peer* peer = peers_->find(to);
    return peer != nullptr && peer->connection && os::send_progress(peer->connection->fd()).timed_out;
}

Duration Links::round_trip(Endpoint to) const {
    const Peer* peer = peers_->find(to);
    if (peer == nullptr || !peer->connection) return {};
    return os::send_progress(peer->connection->fd()).shortest_round_trip;
}

std::vector<std::pair<Endpoint, Instant>> Links::undelivered_since() const {
    return peers_->undelivered_since();
}

int Links::fd() const {
    return peers_->fd();
}

void Links::poll(LinkHandler& handler) {
    peers_->poll(handler);
}

const LinkCounters& Links::counters() const {
    return peers_->counters();
}

}  // namespace tandem::net
