#include "services/http_service.hpp"

#include <fmt/format.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>

#include "base/os/error.hpp"

namespace tandem::support {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;

void answer_each(auto& stream, const HttpService::Answer& answer) {
    boost::system::error_code error;
    for (boost::beast::flat_buffer buffer; !error;) {
        http::request<http::string_body> request;
        http::read(stream, buffer, request, error);
        if (error) return;
        const ServiceResponse response = answer({std::string(request.target()), std::string(request["Idempotency-Key"]),
                                                 std::string(request["Authorization"]), request.body()});
        if (response.bytes) asio::write(stream, asio::buffer(*response.bytes), error);
        if (response.status == 0 || response.bytes) return;
        const std::string text = fmt::format("HTTP/1.1 {} Any\r\nContent-Length: {}\r\n{}\r\n{}", response.status,
                                             response.body.size(), response.headers, response.body);
        asio::write(stream, asio::buffer(text), error);
    }
}

}  // namespace

HttpService::HttpService(Answer answer, std::optional<Keys> keys)
    : answer_(std::move(answer)),
      keys_(std::move(keys)),
      listener_(os::checked(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "cannot make a socket")) {
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof address;
    os::checked(::bind(listener_.get(), reinterpret_cast<sockaddr*>(&address), size), "cannot bind");
    os::checked(::listen(listener_.get(), SOMAXCONN), "cannot listen");
    ::getsockname(listener_.get(), reinterpret_cast<sockaddr*>(&address), &size);
    url_ = fmt::format("{}://127.0.0.1:{}", keys_ ? "https" : "http", ntohs(address.sin_port));
    acceptor_ = std::thread([this] { accept_all(); });
}

HttpService::~HttpService() {
    ::shutdown(listener_.get(), SHUT_RDWR);
    acceptor_.join();
    for (const Connection& connection : connections_) ::shutdown(connection.socket.get(), SHUT_RDWR);
}

void HttpService::accept_all() {
    for (int socket = 0; (socket = ::accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC)) >= 0;)
        connections_.emplace_back(os::Fd(socket), std::jthread([this, socket] { serve(socket); }));
}

void HttpService::serve(int socket) const {
    asio::io_context io;
    asio::ip::tcp::socket plain(io, asio::ip::tcp::v4(), socket);
    boost::system::error_code error;
    plain.set_option(asio::ip::tcp::no_delay(true), error);
    if (keys_) {
        asio::ssl::context tls(asio::ssl::context::tls_server);
        tls.use_certificate_chain(asio::buffer(keys_->certificate));
        tls.use_private_key(asio::buffer(keys_->private_key), asio::ssl::context::pem);
        asio::ssl::stream<asio::ip::tcp::socket&> secure(plain, tls);
        secure.handshake(asio::ssl::stream_base::server, error);
        if (!error) answer_each(secure, answer_);
    } else {
        answer_each(plain, answer_);
    }
    ::shutdown(plain.release(), SHUT_RDWR);
}

}  // namespace tandem::support
