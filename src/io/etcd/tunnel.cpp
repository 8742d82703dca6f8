#include "io/etcd/tunnel.hpp"

#include <boost/asio/write.hpp>
#include <random>

#include "io/etcd/seat_shell.hpp"

namespace tandem::etcd {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;
using namespace std::chrono_literals;

constexpr Duration time_to_answer = 300ms;
constexpr Duration length_of_silence = 1s;
constexpr Duration pause = 10ms;
constexpr std::size_t most_unsent = std::size_t{1} << 20U;      // On a link, before its streams pause.
constexpr std::size_t most_unwritten = std::size_t{32} << 20U;  // On a stream, before it is closed.

// Even, and far from those of any other host or run.
std::uint64_t draw_first_stream() {
    std::random_device entropy;
    return std::uniform_int_distribution<std::uint64_t>()(entropy) << 1U;
}

}  // namespace

struct Tunnel::Stream {
    Local::socket socket;
    Key key;
    asio::steady_timer answer_timer{socket.get_executor()};
    asio::steady_timer pause_timer{socket.get_executor()};
    bool answered = false;
    std::uint64_t sent = 0;
    std::uint64_t received = 0;
    std::string writing;
    std::string unwritten;
    std::array<char, 16384> chunk{};

    [[nodiscard]] BoxId box() const { return key.first; }
    [[nodiscard]] std::uint64_t other_end() const { return key.second ^ 1U; }
};

Tunnel::Tunnel(BoxId self, net::Listener& listener, const SeatSockets& sockets)
    : self_(self), sockets_(sockets), links_(loop_, listener, net::Service::etcd), next_stream_(draw_first_stream()) {
    loop_.post([this] { links_.watch([this] { links_.poll(*this); }); });
}

Tunnel::~Tunnel() {
    stop();
}

os::Fd Tunnel::call(BoxId box) {
    std::array ends{-1, -1};
    if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) return {};
    loop_.post([this, box, end = os::Fd(ends[0])]() mutable {
        open({loop_.context(), Local(), end.release()}, box, false);
    });
    return os::Fd(ends[1]);
}

void Tunnel::lead_to(BoxId box) {
    if (box == self_) return;
    loop_.post([this, box, socket = sockets_.listen(peer_socket(box))]() mutable {
        accept(acceptors_.emplace_back(loop_.context(), Local(), socket.release()), box);
    });
}

void Tunnel::shun_peers(std::vector<BoxId> boxes) {
    loop_.post([this, boxes = std::move(boxes)] { shunned_ = boxes; });
}

void Tunnel::send(BoxId to, const auto& frame) {
    links_.send(to, frame);
    links_.flush();
}

void Tunnel::on_packet(Endpoint from, ByteView packet) {
    silent_until_.erase(from.box);
    wire::for_each_frame<tunnel_frame::Any>(packet, [&](const auto& frame) { on(from.box, frame); });
}

void Tunnel::on_link_fault(Endpoint peer, net::LinkFault /*fault*/) {
    for (auto next = streams_.lower_bound({peer.box, 0}); next != streams_.end() && next->first.first == peer.box;) {
        close(*next++->second);
    }
}

void Tunnel::on(BoxId from, const tunnel_frame::Open& open) {
    os::Fd socket;
    if (!open.from_peer || admits_peers_)
        socket = sockets_.connect(open.from_peer ? peer_socket(self_) : client_socket);
    if (!socket) return send(from, tunnel_frame::Close{open.stream ^ 1U});
    const StreamPtr stream = add_stream({loop_.context(), Local(), socket.release()}, {from, open.stream});
    send(from, tunnel_frame::Data{.stream = stream->other_end()});
    read(stream);
}

void Tunnel::on(BoxId from, const tunnel_frame::Data& data) {
    const auto found = streams_.find({from, data.stream});
    if (found == streams_.end()) return send(from, tunnel_frame::Close{data.stream ^ 1U});
    const StreamPtr stream = found->second;
    if (data.offset != stream->received || stream->unwritten.size() > most_unwritten) return close(*stream);
    stream->answered = true;
    stream->received += data.bytes.size();
    stream->unwritten += data.bytes;
    write(stream);
}

// What has arrived is still written, and the socket closes with the last write.
void Tunnel::on(BoxId from, const tunnel_frame::Close& close) {
    const auto stream = streams_.extract({from, close.stream});
    if (stream.empty()) return;
    stream.mapped()->answered = true;
    stream.mapped()->answer_timer.cancel();
    error_code ignored;
    stream.mapped()->socket.shutdown(Local::socket::shutdown_receive, ignored);
}

void Tunnel::accept(Local::acceptor& acceptor, BoxId box) {
    acceptor.async_accept([this, &acceptor, box](error_code error, Local::socket socket) {
        if (error == asio::error::operation_aborted) return;
        if (!error && std::ranges::count(shunned_, box) == 0) open(std::move(socket), box, true);
        accept(acceptor, box);
    });
}

// A silent box is asked all the same, since its answer ends the silence.
void Tunnel::open(Local::socket socket, BoxId box, bool from_peer) {
    const StreamPtr stream = add_stream(std::move(socket), {box, next_stream_ += 2});
    send(box, tunnel_frame::Open{.stream = stream->other_end(), .from_peer = from_peer});
    if (silent_until_.contains(box) && steady_now() < silent_until_[box]) return close(*stream);
    run_after(stream->answer_timer, time_to_answer, [this, stream] {
        if (stream->answered) return;
        silent_until_[stream->box()] = steady_now() + length_of_silence;
        close(*stream);
    });
    read(stream);
}

Tunnel::StreamPtr Tunnel::add_stream(Local::socket socket, Key key) {
    return streams_[key] = std::make_shared<Stream>(std::move(socket), key);
}

void Tunnel::read(const StreamPtr& stream) {
    if (!streams_.contains(stream->key)) return;
    if (links_.backlog(stream->box()) > most_unsent) {
        return run_after(stream->pause_timer, pause, [this, stream] { read(stream); });
    }
    stream->socket.async_read_some(asio::buffer(stream->chunk), [this, stream](error_code error, std::size_t count) {
        if (!streams_.contains(stream->key)) return;
        if (error) return close(*stream);
        send(stream->box(), tunnel_frame::Data{stream->other_end(), stream->sent, {stream->chunk.data(), count}});
        stream->sent += count;
        read(stream);
    });
}

// A failure is left for the read to find, so that a reply which came before it is still passed on.
void Tunnel::write(const StreamPtr& stream) {
    if (!stream->writing.empty() || stream->unwritten.empty()) return;
    stream->writing = std::exchange(stream->unwritten, {});
    asio::async_write(stream->socket, asio::buffer(stream->writing), [stream](error_code error, std::size_t) {
        stream->writing.clear();
        if (!error) write(stream);
    });
}

void Tunnel::close(Stream& stream) {
    const auto kept = streams_.extract(stream.key);
    if (kept.empty()) return;
    error_code ignored;
    stream.socket.close(ignored);
    send(stream.box(), tunnel_frame::Close{stream.other_end()});
}

}  // namespace tandem::etcd
