// Carries every connection to another box's etcd over the links between hosts. So etcd needs no port, key, name server
// or true clock, and it gets through a healed network as soon as the links do. A stream's bytes arrive in order, or it
// is closed, and etcd then connects again.
#pragma once

#include <atomic>
#include <boost/asio/local/stream_protocol.hpp>
#include <list>
#include <map>
#include <memory>
#include <variant>

#include "io/etcd/pumped_links.hpp"
#include "io/etcd/seat_sockets.hpp"

namespace tandem::etcd {

// Each names a stream by the receiver's number for it. The two ends' numbers differ in the lowest bit.
namespace tunnel_frame {

// Answered at once by Data, which may be empty, or by Close.
struct Open {
    std::uint64_t stream = 0;
    bool from_peer = false;  // Another seat calls, and not a client.
};
struct Data {
    std::uint64_t stream = 0;
    std::uint64_t offset = 0;
    ByteView bytes;
};
struct Close {
    std::uint64_t stream = 0;
};

using Any = std::variant<Open, Data, Close>;

}  // namespace tunnel_frame

// Runs on a thread of its own, and may be called from any.
class Tunnel : private net::LinkHandler {
public:
    Tunnel(BoxId self, net::Listener& listener, const SeatSockets& sockets);
    Tunnel(const Tunnel&) = delete;
    Tunnel& operator=(const Tunnel&) = delete;
    ~Tunnel() override;
    void stop() { loop_.stop(); }

    // A client's connection to that box's seat. It is closed soon if there is none to be had.
    os::Fd call(BoxId box);
    // Lets this box's seat call that box's. Once for each box. Throws std::system_error.
    void lead_to(BoxId box);
    // A new seat asks every other for its version, and would wait many seconds for one that hangs.
    void admit_peers(bool admitted) { admits_peers_ = admitted; }
    // This box's seat gets no new connection to those, until the next call names others or none.
    void shun_peers(std::vector<BoxId> boxes);

private:
    using Local = boost::asio::local::stream_protocol;
    using Key = std::pair<BoxId, std::uint64_t>;
    struct Stream;
    using StreamPtr = std::shared_ptr<Stream>;

    void on_packet(Endpoint from, ByteView packet) override;
    void on_link_fault(Endpoint peer, net::LinkFault fault) override;
    void on(BoxId from, const tunnel_frame::Open& open);
    void on(BoxId from, const tunnel_frame::Data& data);
    void on(BoxId from, const tunnel_frame::Close& close);

    void accept(Local::acceptor& acceptor, BoxId box);
    void open(Local::socket socket, BoxId box, bool from_peer);
    StreamPtr add_stream(Local::socket socket, Key key);
    void read(const StreamPtr& stream);
    static void write(const StreamPtr& stream);
    void close(Stream& stream);
    void send(BoxId to, const auto& frame);

    Loop loop_{"etcd-tunnel", Loop::Priority::urgent};
    BoxId self_;
    const SeatSockets& sockets_;
    PumpedLinks<tunnel_frame::Any> links_;
    std::list<Local::acceptor> acceptors_;
    std::map<Key, StreamPtr> streams_;
    std::map<BoxId, Instant> silent_until_;  // Calls to these fail at once.
    std::vector<BoxId> shunned_;
    std::uint64_t next_stream_;
    std::atomic<bool> admits_peers_ = true;
};

}  // namespace tandem::etcd
