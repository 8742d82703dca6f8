#include "client/rest/connection.hpp"

#include <fmt/core.h>
#include <poll.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>
#include <boost/json/parse.hpp>
#include <boost/url.hpp>
#include <climits>
#include <optional>
#include <sstream>

#include "client/rest/box_watch.hpp"
#include "client/socket.hpp"

namespace tandem::rest {

namespace http = boost::beast::http;
using boost::system::error_code;

// HTTP over the same socket as the C++ client's, so that both trust a box by the same rules.
class Connection::Exchange {
public:
    Exchange(const ClusterFile& cluster, const std::string& endpoint, Instant deadline, std::shared_ptr<BoxWatch> watch)
        : endpoint_(endpoint), token_(cluster.token), token_source_(cluster.token_source), watch_(std::move(watch)) {
        client::Target target = client::targets_of({.endpoints = {endpoint}, .ca = cluster.ca}).front();
        authority_ = boost::urls::parse_uri(endpoint)->encoded_host_and_port();
        std::string failure;
        target.address = client::look_up(target, failure);
        if (!target.address) fail(failure);
        for (const addrinfo* left = target.address.get(); left != nullptr; left = left->ai_next) {
            if (connect(target, deadline)) return;  // Each try dials the next address.
        }
        if (socket_->was_refused()) throw Refused(fmt::format("{}: {}", endpoint_, socket_->failure()));
        fail(socket_->failure());
    }

    Response open(const Request& request, Instant deadline) {
        http::request<http::string_body> message(http::string_to_verb(request.method), request.target, 11,
                                                 request.body);
        message.set(http::field::host, authority_);
        if (token_source_) token_ = (*token_source_)();
        if (!token_.empty()) message.set(http::field::authorization, "Bearer " + token_);
        if (!request.body.empty()) message.set(http::field::content_type, "application/json");
        for (const auto& [name, value] : request.headers) message.set(name, value);
        message.prepare_payload();
        socket_->outgoing().append((std::ostringstream() << message.base()).str());
        socket_->outgoing().append(request.body);

        Parser& parser = *(parser_ = std::make_unique<Parser>());
        parser.body_limit(std::numeric_limits<std::uint64_t>::max());
        while (!parser.is_header_done()) parse_some(deadline);
        parser.eager(true);
        Response response{.status = parser.get().result_int()};
        for (const auto& field : parser.get()) {
            response.headers[boost::to_lower_copy(std::string(field.name_string()))] = field.value();
        }
        return response;
    }

    bool read_some(std::string& body, Instant deadline) {
        if (!parser_ || parser_->is_done()) return false;
        parse_some(deadline);
        body += parser_->get().body();
        parser_->get().body().clear();
        return true;
    }

private:
    using Parser = http::response_parser<http::string_body>;

    bool connect(const client::Target& target, Instant deadline) {
        socket_ = std::make_unique<client::Socket>(target);
        for (;;) {
            socket_->send();
            if (socket_->is_established()) return true;
            if (!socket_->failure().empty()) return false;
            await(!target.tls || socket_->is_blocked() ? POLLIN | POLLOUT : POLLIN, deadline);
            socket_->receive(unread_);
        }
    }

    // Returns once the parser has taken something.
    void parse_some(Instant deadline) {
        for (;; receive_some(deadline)) {
            error_code error = http::error::need_more;
            const std::size_t taken = unread_.empty() ? 0 : parser_->put(boost::asio::buffer(unread_.view()), error);
            unread_.consume(taken);
            if (error && error != http::error::need_more) fail(error.message());
            if (taken != 0) return;
            if (socket_->failure().empty()) continue;
            if (!parser_->is_header_done() || !parser_->need_eof()) fail(socket_->failure());
            return parser_->put_eof(error);
        }
    }

    // In small helpings, since a box cannot tell a client that works through a large one from one that has stopped.
    void receive_some(Instant deadline) {
        constexpr std::size_t helping = std::size_t{64} << 10U;
        for (socket_->send(); !socket_->receive(unread_, helping) && socket_->failure().empty(); socket_->send()) {
            await(socket_->is_blocked() ? POLLIN | POLLOUT : POLLIN, deadline);
        }
    }

    void await(int events, Instant deadline) const {
        pollfd watched{.fd = socket_->fd(), .events = static_cast<decltype(pollfd::events)>(events)};
        const auto is_ready_within = [&](Duration time) {
            const std::int64_t milliseconds = std::chrono::ceil<std::chrono::milliseconds>(time).count();
            return ::poll(&watched, 1, static_cast<int>(std::min<std::int64_t>(milliseconds, INT_MAX))) != 0;
        };
        const Duration left = deadline - steady_now();
        if (left <= Duration{}) fail("no answer in time");
        const bool watches = watch_ && left > BoxWatch::quiet + BoxWatch::first_allowed;
        if (is_ready_within(watches ? BoxWatch::quiet : left)) return;
        if (watches && watch_->is_dead(endpoint_, deadline) && !is_ready_within({}))
            fail("it has gone silent, while other boxes answer");
    }

    [[noreturn]] void fail(std::string_view reason) const {
        throw Unreachable(fmt::format("{}: {}", endpoint_, reason));
    }

    std::string endpoint_;
    std::string token_;
    std::shared_ptr<const TokenSource> token_source_;
    std::shared_ptr<BoxWatch> watch_;
    std::string authority_;
    std::unique_ptr<client::Socket> socket_;
    Buffer unread_;
    std::unique_ptr<Parser> parser_;
};

Connection::Connection(const ClusterFile& cluster, const std::string& endpoint, Duration timeout,
                       std::shared_ptr<BoxWatch> watch)
    : exchange_(std::make_unique<Exchange>(cluster, endpoint, steady_now() + timeout, std::move(watch))) {}

Connection::~Connection() = default;

Response Connection::call(const Request& request, Duration timeout) {
    const Instant deadline = steady_now() + timeout;
    Response response = exchange_->open(request, deadline);
    while (exchange_->read_some(response.body, deadline)) continue;
    return response;
}

Response Connection::open(const Request& request, Duration timeout) {
    return exchange_->open(request, steady_now() + timeout);
}

bool Connection::read_some(std::string& body, Duration timeout) {
    return exchange_->read_some(body, steady_now() + timeout);
}

bool Response::is_of_a_box() const {
    const auto type = headers.find("content-type");
    return type != headers.end() && type->second.starts_with("application/problem+json");
}

bool Response::asks_to_retry() const {
    if (is_of_a_box()) return status == 429 || status == 503;
    const bool is_too_large_for_a_proxy = status == 413 || status == 414 || status == 431;
    const bool names_version = status == 412 && headers.contains("etag");
    return status >= 300 && !is_too_large_for_a_proxy && !names_version;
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
    // A state is shown to a depth of 1,000, and answers wrap it further.
    constexpr std::size_t deepest = 1024;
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
