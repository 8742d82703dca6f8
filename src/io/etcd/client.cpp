#include "io/etcd/client.hpp"

#include <fmt/core.h>

#include <boost/asio/generic/stream_protocol.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <boost/json/parse.hpp>
#include <map>

#include "io/etcd/loop.hpp"
#include "io/net/server_name.hpp"

namespace tandem::etcd {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using boost::system::error_code;
using Socket = asio::generic::stream_protocol::socket;

struct Connection {
    Socket socket;
    std::string host;
    std::optional<asio::ssl::stream<Socket&>> tls;
};

struct Client::Pool {
    asio::io_context& context;
    Dial dial;
    std::multimap<BoxId, std::unique_ptr<Connection>> idle;
};

class Client::Call : public std::enable_shared_from_this<Call> {
public:
    Call(Pool& pool, BoxId seat, std::function<void(Outcome)> done)
        : pool_(pool), seat_(seat), done_(std::move(done)), deadline_(pool.context) {}

    void start(const Request& request, Duration limit) {
        body_ = request.body;
        request_ = {http::verb::post, std::string(request.path), 11};
        // Without this, etcd holds on to a call that it passed to a frozen leader for over five seconds.
        request_.set("Grpc-Timeout", fmt::format("{}u", limit.count()));
        if (!request.token.empty()) request_.set(http::field::authorization, request.token);
        request_.body() = {body_->data(), body_->size()};
        request_.prepare_payload();
        run_after(deadline_, limit,
                  [self = shared_from_this()] { self->finish({.failure = "does not answer in time"}); });
        const auto warm = pool_.idle.find(seat_);
        if (warm == pool_.idle.end()) return dial();
        connection_ = std::move(pool_.idle.extract(warm).mapped());
        reused_ = true;
        write();
    }

private:
    // Goes on to `next` unless the operation failed or the call has run out of time.
    auto then(auto next) {
        return [self = shared_from_this(), next](error_code error, const auto&... results) {
            if (!self->done_) return;
            if (error) return self->fail(error);
            next(results...);
        };
    }

    void dial() {
        Dialled dialled = pool_.dial(seat_);
        if (!dialled.socket) {
            return asio::post(pool_.context,
                              [self = shared_from_this()] { self->finish({.failure = "cannot be found or dialled"}); });
        }
        const Socket::protocol_type any_family(AF_UNSPEC, 0);
        connection_ =
            std::make_unique<Connection>(Socket(pool_.context, any_family, dialled.socket.release()), dialled.host);
        if (dialled.tls == nullptr) return write();
        auto& tls = connection_->tls.emplace(connection_->socket, *dialled.tls);
        tls.set_verify_callback(asio::ssl::host_name_verification(dialled.host));
        net::name_server(tls.native_handle(), dialled.host);
        tls.async_handshake(asio::ssl::stream_base::client, then([this] { write(); }));
    }

    void write() {
        request_.set(http::field::host, connection_->host);
        if (connection_->tls) return exchange(*connection_->tls);
        exchange(connection_->socket);
    }

    template <class Stream>
    void exchange(Stream& stream) {
        http::async_write(stream, request_, then([this, &stream](std::size_t) {
                              http::async_read(stream, unread_, response_,
                                               then([this](std::size_t) { take_response(); }));
                          }));
    }

    void take_response() {
        if (response_.keep_alive()) pool_.idle.emplace(seat_, std::move(connection_));
        error_code error;
        boost::json::value reply = boost::json::parse(response_.body(), error);
        const unsigned status = response_.result_int();
        if (response_.result() == http::status::ok && !error) return finish({std::move(reply), status});
        finish({.status = status,
                .failure = fmt::format("answers {}, \"{}\"", status, read_refusal(reply, response_.body()))});
    }

    // A kept connection may lead to a seat that has since been replaced.
    void fail(error_code error) {
        if (!std::exchange(reused_, false)) return finish({.failure = "cannot be reached: " + error.message()});
        unread_.clear();
        response_ = {};
        dial();
    }

    void finish(Outcome outcome) {
        if (!done_) return;
        deadline_.cancel();
        error_code ignored;
        if (connection_) connection_->socket.close(ignored);
        std::exchange(done_, nullptr)(std::move(outcome));
    }

    Pool& pool_;
    BoxId seat_;
    std::function<void(Outcome)> done_;
    asio::steady_timer deadline_;
    std::unique_ptr<Connection> connection_;
    bool reused_ = false;
    Blob body_;
    http::request<http::span_body<const char>> request_;
    boost::beast::flat_buffer unread_;
    http::response<http::string_body> response_;
};

Client::Client(asio::io_context& context, Dial dial) : pool_(std::make_unique<Pool>(context, std::move(dial))) {}

Client::~Client() = default;

void Client::call(BoxId seat, const Request& request, Duration limit, std::function<void(Reply)> done) {
    call_for_outcome(seat, request, limit,
                     [done = std::move(done)](Outcome outcome) { done(std::move(outcome.reply)); });
}

void Client::call_for_outcome(BoxId seat, const Request& request, Duration limit, std::function<void(Outcome)> done) {
    std::make_shared<Call>(*pool_, seat, std::move(done))->start(request, limit);
}

void Client::close_idle_connections() {
    pool_->idle.clear();
}

}  // namespace tandem::etcd
