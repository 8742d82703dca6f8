#include "io/net/switchboard.hpp"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <thread>

#include "io/net/address_book.hpp"
#include "io/net/call.hpp"
#include "io/net/hello.hpp"
#include "io/net/tls.hpp"

#include <boost/asio/as_tuple.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/use_awaitable.hpp>

namespace tandem::net {
namespace {

using namespace std::chrono_literals;
using asio::ip::tcp;

// The state of one line's link to one peer.
struct Route {
    std::uint64_t connections = 0;
    std::shared_ptr<Call> outgoing;
    bool awaiting_reply = false;  // The peer may have welcomed `outgoing` already, so it must not be abandoned.
    unsigned failures = 0;
    Instant next_dial;
    std::string last_failure;
};

struct Attachment {
    std::weak_ptr<Inbox> inbox;
    std::map<Endpoint, Route> routes;
};

Duration pause_after(unsigned failures) {
    return std::min<Duration>(5ms * (1U << std::min(failures, 6U)), 100ms);
}

tcp::acceptor listen_at(asio::io_context& io, const BoxAddress& box) {
    const auto port = std::to_string(box.port + link_port);
    try {
        return {io, tcp::resolver(io).resolve(box.address, port, tcp::resolver::numeric_service)->endpoint()};
    } catch (const boost::system::system_error& error) {
        throw std::runtime_error(
            fmt::format("cannot listen for other boxes on {}:{}: {}", box.address, port, error.code().message()));
    }
}

void notify(const Attachment& attachment, Notice notice) {
    if (const auto inbox = attachment.inbox.lock()) inbox->post(std::move(notice));
}

void hand_over(Attachment& attachment, Endpoint peer, Call& call) {
    Route& route = attachment.routes[peer];
    if (route.outgoing) route.outgoing->abandon();
    route = Route{.connections = route.connections + 1};
    notify(attachment, {peer, call.take_connection()});
}

}  // namespace

class Switchboard::Operator {
public:
    explicit Operator(const BoxConfig& config)
        : cluster_(static_cast<wire::Fixed64>(config.cluster_id)),
          self_(config.self),
          lanes_(config.lanes),
          tls_(link_tls_context(config.keys)),
          acceptor_(listen_at(io_, listening_address(config))),
          is_misplaced_(acceptor_.local_endpoint().address().is_loopback() &&
                        !is_loopback(config.boxes[self_].address)),
          addresses_(io_, acceptor_.local_endpoint().protocol(), config.kept_addresses) {
        for (std::size_t box = 0; box < config.boxes.size(); ++box) {
            addresses_.set(static_cast<BoxId>(box), config.boxes[box]);
        }
        asio::co_spawn(io_, accept_calls(), asio::detached);
        thread_ = std::jthread([this] { io_.run(); });
        ::pthread_setname_np(thread_.native_handle(), "listener");
    }
    Operator(const Operator&) = delete;
    Operator& operator=(const Operator&) = delete;
    ~Operator() { io_.stop(); }

    [[nodiscard]] BoxId self() const { return self_; }
    [[nodiscard]] LaneId lanes() const { return lanes_; }

    void set_address(BoxId box, const BoxAddress& address) {
        asio::post(io_, [this, box, address] { addresses_.set(box, address); });
    }

    void attach(Line line, const std::weak_ptr<Inbox>& inbox) {
        asio::post(io_, [this, line, inbox] {
            auto& attachment = attachments_[line];
            if (attachment) TANDEM_CHECK(attachment->inbox.expired());
            attachment = std::make_shared<Attachment>(Attachment{.inbox = inbox});
        });
    }

    void dial(Line line, Endpoint peer, std::uint64_t connections_seen) {
        asio::post(io_, [this, line, peer, connections_seen] {
            const auto& attachment = attachments_.at(line);
            Route& route = attachment->routes[peer];
            if (route.connections != connections_seen || route.outgoing) return;
            route.outgoing = std::make_shared<Call>(io_.get_executor(), tls_.native_handle());
            const Hello hello{Hello{}.protocol, cluster_, lanes_, line.service, {self_, line.lane}, peer};
            asio::co_spawn(io_, place_call(attachment, route.outgoing, hello), asio::detached);
        });
    }

    void hang_up(Line line, Endpoint peer) {
        asio::post(io_, [this, line, peer] {
            Route& route = attachments_.at(line)->routes[peer];
            if (route.outgoing && !route.awaiting_reply) std::exchange(route.outgoing, nullptr)->abandon();
        });
    }

private:
    asio::awaitable<void> place_call(std::shared_ptr<Attachment> attachment, std::shared_ptr<Call> call, Hello hello) {
        Route& route = attachment->routes[hello.to];
        LinkFault fault = LinkFault::unreachable;
        std::string why;
        try {
            co_await greet(route, *call, hello);
            co_return hand_over(*attachment, hello.to, *call);
        } catch (const CallFailed& error) {
            fault = error.fault();
            why = error.what();
        } catch (const boost::system::system_error& error) {
            why = error.code().message();
        }
        if (call->abandoned()) co_return;
        addresses_.on_failed_call(hello.to.box);
        if (why != route.last_failure) {
            // A box that is down or not up yet is reported by the failure detector.
            const auto level = fault == LinkFault::refused ? spdlog::level::debug : spdlog::level::warn;
            spdlog::log(level, "no link to box {} (number {}): {}", addresses_.given(hello.to.box).name, hello.to.box,
                        why);
        }
        route = Route{.connections = route.connections,
                      .failures = route.failures + 1,
                      .next_dial = steady_now() + pause_after(route.failures),
                      .last_failure = why};
        notify(*attachment, {hello.to, fault});
    }

    asio::awaitable<void> greet(Route& route, Call& call, Hello hello) {
        co_await call.pause(std::max(route.next_dial, steady_now()) - steady_now());
        const tcp::endpoint target = co_await locate(call, hello.to.box);
        co_await call.dial(acceptor_.local_endpoint().address(), target);
        if (call.abandoned()) throw CallFailed("abandoned");
        if (!call.peer_is(hello.to.box)) throw CallFailed("another box's certificate answers at its address");
        call.send(wire::encode(hello));
        route.awaiting_reply = true;
        const std::string packet = co_await call.receive();
        route.awaiting_reply = false;
        const auto reply = wire::decode<Reply>(packet);
        if (!reply) throw CallFailed("its reply is malformed");
        if (reply->verdict == Verdict::crossed) co_await call.pause(1s);  // Until the peer's call replaces this one.
        if (reply->verdict != Verdict::welcome) throw CallFailed(reply->reason);
    }

    asio::awaitable<tcp::endpoint> locate(Call& call, BoxId box) {
        for (const Instant end = steady_now() + 1s; steady_now() < end; co_await call.pause(5ms)) {
            const std::optional<asio::ip::address> found = addresses_.find(box);
            if (!found) continue;
            if (is_misplaced_ && !found->is_loopback()) {
                throw CallFailed("this box's own name leads to a loopback address; see /etc/hosts, or set `listen`");
            }
            co_return tcp::endpoint(*found, addresses_.given(box).port + link_port);
        }
        throw CallFailed("the name server does not answer");
    }

    asio::awaitable<void> accept_calls() {
        asio::steady_timer rest(io_);
        for (;;) {
            tcp::socket socket(io_);
            const auto [error] = co_await acceptor_.async_accept(socket, asio::as_tuple(asio::use_awaitable));
            if (error) {
                spdlog::warn("cannot accept a link: {}", error.message());
                rest.expires_after(200ms);
                co_await rest.async_wait(asio::use_awaitable);
            } else {
                // A failed call just ends: it is the caller who reports it.
                asio::co_spawn(io_, take_call(std::move(socket)), asio::detached);
            }
        }
    }

    asio::awaitable<void> take_call(tcp::socket socket) {
        const auto call = std::make_shared<Call>(io_.get_executor(), tls_.native_handle());
        const asio::ip::address source = socket.remote_endpoint().address();
        call->answer(std::move(socket));
        const std::string packet = co_await call->receive();
        if (const std::string reason = objection_to(*call, packet); !reason.empty()) {
            co_return call->send(wire::encode(Reply{Verdict::rejected, reason}));
        }
        const auto hello = wire::Reader(packet).get<Hello>();
        addresses_.on_call_from(hello.from.box, source);
        const auto attachment = attachments_.at({hello.service, hello.to.lane});
        const Route& route = attachment->routes[hello.from];

        // When two calls cross, both ends keep that of the lower endpoint. The higher one first waits for the reply
        // to its own, which may have been welcomed before the lower one had dialled.
        if (route.awaiting_reply && hello.to < hello.from) {
            co_return call->send(wire::encode(Reply{Verdict::crossed, "both ends dialled at once"}));
        }
        const std::uint64_t connections_before = route.connections;
        while (route.awaiting_reply) co_await call->pause(1ms);
        if (route.connections != connections_before) co_return;

        call->send(wire::encode(Reply{Verdict::welcome}));
        hand_over(*attachment, hello.from, *call);
    }

    // Worded for the caller's log. Empty if there is none.
    [[nodiscard]] std::string objection_to(const Call& call, ByteView packet) const {
        const auto protocol = wire::Reader(packet).get<Protocol>();
        if (!can_run(std::max(protocol, newest_protocol), std::min(protocol, newest_protocol))) {
            return fmt::format(
                "it runs Tandem {}, whose protocol {} is too far from this program's {}. Only neighbouring versions "
                "run together",
                program_version(), newest_protocol, protocol);
        }
        const auto hello = wire::decode<Hello>(packet);
        if (!hello || hello->from.lane >= hello->lanes) return "it found the greeting malformed";
        if (hello->cluster != cluster_) return "it belongs to another cluster";
        if (!call.peer_is(hello->from.box)) return "it found that our certificate was made for another box";
        if (hello->to.box != self_) return fmt::format("its address is used by box number {}", self_);
        if (hello->lanes != lanes_) return fmt::format("it has {} lanes, not {}", lanes_, hello->lanes);
        const auto found = attachments_.find({hello->service, hello->to.lane});
        if (found == attachments_.end() || found->second->inbox.expired()) return "it is starting or stopping";
        return {};
    }

    const wire::Fixed64 cluster_;
    const BoxId self_;
    const LaneId lanes_;
    asio::ssl::context tls_;
    asio::io_context io_{1};
    tcp::acceptor acceptor_;
    const bool is_misplaced_;  // Debian maps a machine's own name to 127.0.1.1.
    AddressBook addresses_;
    std::map<Line, std::shared_ptr<Attachment>> attachments_;
    std::jthread thread_;
};

Switchboard::Switchboard(const BoxConfig& config) : operator_(std::make_unique<Operator>(config)) {}

Switchboard::~Switchboard() = default;

BoxId Switchboard::self() const {
    return operator_->self();
}

LaneId Switchboard::lanes() const {
    return operator_->lanes();
}

void Switchboard::set_address(BoxId box, const BoxAddress& address) {
    operator_->set_address(box, address);
}

void Switchboard::attach(Line line, const std::shared_ptr<Inbox>& inbox) {
    operator_->attach(line, inbox);
    const std::lock_guard lock(inboxes_mutex_);
    inboxes_[line] = inbox;
}

std::shared_ptr<Inbox> Switchboard::inbox_of(Line line) const {
    const std::lock_guard lock(inboxes_mutex_);
    const auto found = inboxes_.find(line);
    return found == inboxes_.end() ? nullptr : found->second.lock();
}

void Switchboard::dial(Line line, Endpoint peer, std::uint64_t connections_seen) {
    operator_->dial(line, peer, connections_seen);
}

void Switchboard::hang_up(Line line, Endpoint peer) {
    operator_->hang_up(line, peer);
}

}  // namespace tandem::net
