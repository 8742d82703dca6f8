#include "client/rest/connection.hpp"

#include <fmt/core.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/asio/connect.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <boost/json/parse.hpp>
#include <boost/url.hpp>
#include <optional>

namespace tandem::rest {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;
using boost::system::error_code;

class Connection::Socket {
public:
    Socket(const ClusterFile& cluster, const std::string& endpoint, Instant deadline)
        : endpoint_(endpoint), token_(cluster.token) {
        buffer_.reserve(64 * 1024);  // Beast reads no more than there is room for, or else 512 bytes at a time.
        const auto url = boost::urls::parse_uri(endpoint);
        if (!url || !url->has_port()) throw std::runtime_error(fmt::format("'{}' is not a URL with a port", endpoint));
        authority_ = url->encoded_host_and_port();
        const std::string host = url->host_address();
        error_code error;
        const auto addresses = tcp::resolver(io_).resolve(host, std::string(url->port()), error);
        if (error) fail(error.message());
        error = attempt(deadline, [&](auto done) { asio::async_connect(socket_, addresses, done); });
        if (error == asio::error::connection_refused) throw Refused(fmt::format("{}: {}", endpoint, error.message()));
        if (error) fail(error.message());
        socket_.set_option(tcp::no_delay(true), error);
        if (url->scheme_id() == boost::urls::scheme::https) secure(cluster.ca, host, deadline);
    }

    Response open(const Request& request, Instant deadline) {
        http::request<http::string_body> message(http::string_to_verb(request.method), request.target, 11,
                                                 request.body);
        message.set(http::field::host, authority_);
        if (!token_.empty()) message.set(http::field::authorization, "Bearer " + token_);
        if (!request.body.empty()) message.set(http::field::content_type, "application/json");
        for (const auto& [name, value] : request.headers) message.set(name, value);
        message.prepare_payload();
        // A box that refuses a request early closes without reading it all, and its answer says why.
        attempt(deadline, on_stream([&](auto& stream, auto done) { http::async_write(stream, message, done); }));

        Parser& parser = parser_.emplace();
        parser.body_limit(std::numeric_limits<std::uint64_t>::max());
        await(deadline,
              on_stream([&](auto& stream, auto done) { http::async_read_header(stream, buffer_, parser, done); }));
        Response response{.status = parser.get().result_int()};
        for (const auto& field : parser.get()) {
            response.headers[boost::to_lower_copy(std::string(field.name_string()))] = field.value();
        }
        return response;
    }

    bool read_some(std::string& body, Instant deadline) {
        if (!parser_ || parser_->is_done()) return false;
        Parser& parser = *parser_;
        await(deadline,
              on_stream([&](auto& stream, auto done) { http::async_read_some(stream, buffer_, parser, done); }));
        body += parser.get().body();
        parser.get().body().clear();
        return true;
    }

private:
    using Parser = http::response_parser<http::string_body>;

    void secure(const std::string& ca, const std::string& host, Instant deadline) {
        asio::ssl::context context(asio::ssl::context::tls_client);
        error_code error;
        context.add_certificate_authority(asio::buffer(ca), error);
        if (error)
            throw std::runtime_error("an https endpoint needs the cluster's certificate as 'ca' in cluster.json");
        context.set_verify_mode(asio::ssl::verify_peer);
        auto& tls = tls_.emplace(socket_, context);
        tls.set_verify_callback(asio::ssl::host_name_verification(host));
        error = attempt(deadline, [&](auto done) { tls.async_handshake(asio::ssl::stream_base::client, done); });
        if (error.category() == asio::error::get_ssl_category()) {
            throw Refused(fmt::format("{}: {}; is 'ca' in cluster.json this cluster's?", endpoint_, error.message()));
        }
        if (error) fail(error.message());
    }

    template <typename Operation>
    auto on_stream(Operation operation) -> std::function<void(std::function<void(error_code, std::size_t)>)> {
        return [this, operation](auto done) { tls_ ? operation(*tls_, done) : operation(socket_, done); };
    }

    // Asio has timeouts only for asynchronous calls, so each is started and then waited for.
    template <typename Start>
    error_code attempt(Instant deadline, Start start) {
        error_code result = asio::error::would_block;
        start([&result](error_code error, auto&&...) { result = error; });
        io_.restart();
        io_.run_until(deadline);
        if (result != asio::error::would_block) return result;
        socket_.close(result);
        io_.restart();
        io_.run();
        fail("no answer in time");
    }

    template <typename Start>
    void await(Instant deadline, Start start) {
        if (const error_code error = attempt(deadline, start)) fail(error.message());
    }

    [[noreturn]] void fail(std::string_view reason) const {
        throw Unreachable(fmt::format("{}: {}", endpoint_, reason));
    }

    std::string endpoint_;
    std::string token_;
    std::string authority_;
    asio::io_context io_{1};
    tcp::socket socket_{io_};
    std::optional<asio::ssl::stream<tcp::socket&>> tls_;
    boost::beast::flat_buffer buffer_;
    std::optional<Parser> parser_;
};

Connection::Connection(const ClusterFile& cluster, const std::string& endpoint, Duration timeout)
    : socket_(std::make_unique<Socket>(cluster, endpoint, steady_now() + timeout)) {}

Connection::~Connection() = default;

Response Connection::call(const Request& request, Duration timeout) {
    const Instant deadline = steady_now() + timeout;
    Response response = socket_->open(request, deadline);
    while (socket_->read_some(response.body, deadline)) continue;
    return response;
}

Response Connection::open(const Request& request, Duration timeout) {
    return socket_->open(request, steady_now() + timeout);
}

bool Connection::read_some(std::string& body, Duration timeout) {
    return socket_->read_some(body, steady_now() + timeout);
}

boost::json::value Response::json() const {
    return parse_json(body);
}

std::string Response::problem() const {
    error_code error;
    const boost::json::value document = boost::json::parse(body, error);
    const boost::json::value* detail = document.find_pointer("/detail", error);
    if (detail != nullptr && detail->is_string()) return std::string(detail->get_string());
    return fmt::format("HTTP status {}", status);
}

boost::json::value parse_json(std::string_view text) {
    // A message may be nested 64 deep, and answers wrap it further.
    constexpr std::size_t deepest = 256;
    boost::json::parse_options options;
    options.max_depth = deepest;
    error_code error;
    boost::json::value document = boost::json::parse(text, error, {}, options);
    if (error) throw std::runtime_error("the answer is not JSON: " + error.message());
    return document;
}

std::string percent_encode(std::string_view text) {
    return boost::urls::encode(text, boost::urls::unreserved_chars);
}

std::string process_path(std::string_view name) {
    const auto slash = name.find('/');
    if (slash == std::string_view::npos || slash == 0 || slash + 1 == name.size()) {
        throw std::runtime_error(
            fmt::format("'{}' is not a process's name, which is TYPE/KEY, such as meter/17", name));
    }
    return fmt::format("/v1/processes/{}/{}", percent_encode(name.substr(0, slash)),
                       percent_encode(name.substr(slash + 1)));
}

}  // namespace tandem::rest
