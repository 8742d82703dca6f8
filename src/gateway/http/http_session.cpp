#include "gateway/http/http_session.hpp"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>

#include "gateway/history_check.hpp"
#include "gateway/http/actions.hpp"
#include "gateway/http/browsers.hpp"
#include "gateway/http/http_consent.hpp"
#include "gateway/http/routes.hpp"
#include "gateway/http/text.hpp"

namespace tandem::gateway {
namespace {

namespace http = boost::beast::http;

const std::string& http_date() {
    thread_local std::time_t formatted = 0;
    thread_local std::string text;
    if (const std::time_t now = std::time(nullptr); std::exchange(formatted, now) != now) {
        text = fmt::format("{:%a, %d %b %Y %H:%M:%S} GMT", fmt::gmtime(now));
    }
    return text;
}

class HttpSession final : public Session, public Responder, public std::enable_shared_from_this<HttpSession> {
public:
    HttpSession(Connection& connection, Services& services) : Session(connection), services_(services) {}

    void on_input(Buffer& input) override {
        try {
            if (end_pause()) act_on_parsed();
            while (!input.empty() && stage_ < Stage::answering && parse(input)) act_on_parsed();
        } catch (const CannotJudge& refusal) {
            const auto* const question = dynamic_cast<const Unsettled*>(&refusal);
            if (question != nullptr && stage_ == Stage::headers) return services_.people.settle(*question, pause());
            if (!is_resumable_stream()) return refuse(refusal);
            // A browser gives up on a stream for good at any status but 200. With no blank line, it keeps its position.
            respond({.body = fmt::format(": {}\nretry: 500\n", refusal.what()), .content_type = "text/event-stream"});
        } catch (const Refusal& refusal) {
            refuse(refusal);
        }
    }

    void on_alarm() override {
        if (stage_ == Stage::answering) return;
        if (stage_ == Stage::idle || stage_ == Stage::answered) return connection().finish();
        refuse(Refusal("the request took too long to arrive", Status::request_timeout));
    }

    void on_all_sent() override {
        set_answer_bytes(0);
        if (stage_ == Stage::answered) stage_ = Stage::idle;
    }

    void on_cluster_change() override {
        if (owes_answer() && services_.access.is_revoked(token_)) connection().abandon_commands();
    }

    void on_cut_off() override {
        if (owes_answer() && !route_->works_out_of_touch) connection().abandon_commands();
    }

    // The control thread asks before each repeat of a change, and learns of a revocation before this thread does.
    Consent consent() override {
        Consent given = http_consent().consent();
        given.is_wanted = [client_waits = given.is_wanted, &control = services_.control, grant = token_] {
            return client_waits() && is_listed_in(control.last_known_map().get(), grant);
        };
        return given;
    }

    void require_version(CommandVersion version) override {
        if (!http_consent().allows(version)) throw Refusal(no_longer_wanted, Status::service_unavailable);
    }

    [[nodiscard]] std::optional<CommandVersion> other_version() const override {
        return consent_ ? consent_->other_version() : std::nullopt;
    }

    [[nodiscard]] bool owes_answer() const override { return stage_ == Stage::answering; }
    // Whatever it does, a client that has shown no token must not keep out one that has.
    [[nodiscard]] bool is_idle() const override {
        return token_.hash.empty() || (stage_ <= Stage::headers && connection().unsent_bytes() == 0);
    }

    void respond(const Response& response) override {
        if (!attached()) return;
        const std::shared_ptr<HttpConsent> asked = std::exchange(consent_, nullptr);
        // Whatever is left of a refused request could not be told from the start of the next.
        const bool keep_alive =
            parser_->is_done() && parser_->keep_alive() && !unframed_ && !connection().is_over_limit();
        Buffer& out = connection().output();
        out.append(ByteView(head(response.status)).substr(asked ? asked->sent_early() : 0));
        if (response.status != Status::no_content) {
            out.append(
                fmt::format("Content-Type: {}\r\nContent-Length: {}\r\n", response.content_type, response.body.size()));
        }
        out.append(response.headers);
        if (!keep_alive) out.append("Connection: close\r\n");
        if (keep_alive && is_http_1_0()) out.append("Connection: keep-alive\r\n");
        out.append("\r\n");
        if (parser_->get().method() != http::verb::head) out.append(response.body);
        if (out.size() > limits::unsent_bytes) set_answer_bytes(out.size());

        stage_ = Stage::answered;
        connection().abandon_commands();
        release_body();
        if (!keep_alive) return connection().finish();
        connection().set_alarm(services_.now() + limits::idle_time);
    }

    Takeover take_over() override { return {connection(), head(Status::ok), !is_http_1_0()}; }

private:
    enum class Stage : std::uint8_t { idle, headers, body, answering, answered };

    HttpConsent& http_consent() {
        if (!consent_) consent_ = std::make_shared<HttpConsent>(connection(), parser_->get()[http::field::if_match]);
        return *consent_;
    }

    void act_on_parsed() {
        if (stage_ == Stage::headers && parser_->is_header_done()) on_headers();
        if (stage_ == Stage::body && parser_->is_done()) handle();
    }

    // False if it needs more input.
    bool parse(Buffer& input) {
        if (stage_ == Stage::idle && !begin_request(input)) return false;
        boost::system::error_code error;
        // Beast bounds neither a chunk's size line nor the trailers, and throws at a field of 64 KiB.
        const bool is_in_chunks = stage_ == Stage::body && parser_->chunked();
        const ByteView offered = is_in_chunks ? input.view().substr(0, limits::header_bytes) : input.view();
        const std::size_t taken = parser_->put(boost::asio::buffer(offered), error);
        if (error == http::error::need_more && offered.size() < input.size()) error = http::error::header_limit;
        input.consume(taken);
        if (stage_ == Stage::body) count_body(taken);
        if (!error || error == http::error::need_more) return !error;
        if (error == http::error::body_limit) refuse_as_too_large();
        if (error == http::error::header_limit) {
            throw Refusal(fmt::format("a request's headers or trailers may have {} bytes", limits::header_bytes),
                          Status::request_header_fields_too_large);
        }
        throw Refusal(fmt::format("this is not valid HTTP/1.1: {}", error.message()));
    }

    bool begin_request(Buffer& input) {
        // RFC 9112 asks a server to ignore the line break that some clients add after a body.
        input.consume(std::min(input.view().find_first_not_of("\r\n"), input.size()));
        if (input.empty()) return false;
        parser_.emplace();
        head_of_chunks_.reset();
        parser_->header_limit(limits::header_bytes);
        parser_->body_limit(std::numeric_limits<std::uint64_t>::max());
        stage_ = Stage::headers;
        connection().set_alarm(services_.now() + limits::greeting_time);
        return true;
    }

    void on_headers() {
        const auto& request = parser_->get();
        check_framing();
        if (request.method() == http::verb::options) {
            return respond({.status = Status::no_content, .headers = preflight_headers});
        }
        target_ = Target(request.target());
        route_ = find_route(request.method(), target_);
        if (route_ == nullptr || route_->role) token_ = authenticate();
        if (route_ == nullptr) return refuse_unrouted();
        if (route_->role) authorize();
        if (route_->can_undo_another) require_version_behind_proxy();
        if (connection().is_over_limit()) throw Refusal("too many connections", Status::service_unavailable);
        const bool announces_body = !parser_->is_done() && !is_http_1_0() &&
                                    boost::beast::iequals(request[http::field::expect], "100-continue");
        if (parser_->content_length().value_or(announces_body ? 1 : 0) > most_body_bytes()) refuse_as_too_large();

        check_coding();
        parser_->body_limit(most_body_bytes());
        stage_ = Stage::body;
        if (parser_->is_done()) return;
        if (parser_->chunked()) head_of_chunks_ = std::make_unique<http::request_header<>>(request);
        if (route_->role) connection().set_alarm(services_.now() + limits::transfer_time);
        if (announces_body) connection().output().append("HTTP/1.1 100 Continue\r\n\r\n");
    }

    // A client with no token may make the gateway hold nothing. It may still frame its empty body in chunks.
    [[nodiscard]] std::size_t most_body_bytes() const { return route_->role ? route_->body_bytes : 0; }

    // Beast takes any other coding for "no body", and would then read the body as the next request.
    void check_framing() {
        const auto& request = parser_->get();
        const std::size_t codings = request.count(http::field::transfer_encoding);
        if (codings == 0) return;
        const bool is_chunked =
            codings == 1 && boost::beast::iequals(request[http::field::transfer_encoding], "chunked");
        unframed_ = !is_chunked || is_http_1_0();  // A proxy that speaks HTTP/1.0 may not have seen the chunks.
        if (!is_chunked) throw Refusal("the only Transfer-Encoding allowed is chunked");
    }

    void check_coding() const {
        const std::string_view coding = parser_->get()[http::field::content_encoding];
        if (coding.empty() || boost::beast::iequals(coding, "identity")) return;
        throw Refusal("send the body uncompressed, with no Content-Encoding", Status::unsupported_media_type);
    }

    [[nodiscard]] Grant authenticate() const {
        const auto& request = parser_->get();
        const Access& access = services_.access;
        const Judging judging = route_ == nullptr ? Judging::by_current_map : route_->judging;
        const std::optional<std::string> key = target_.text(session_parameter);
        const bool only_reads = request.method() == http::verb::get || request.method() == http::verb::head;
        const bool signs_out = key && route_ != nullptr && route_->handle == end_session;
        if (!(only_reads || signs_out) || request.count(http::field::authorization) > 0) {
            return access.authenticate(token_in_authorization(request[http::field::authorization]), judging);
        }
        const std::string_view cookie = token_in_cookies(request[http::field::cookie]);
        if (!key) return access.authenticate(cookie, judging);
        return access.authenticate(SessionPass{std::string(cookie), *key}, judging);
    }

    void authorize() {
        const Need need = need_of(*route_, target_);
        if (token_.person) fit_to_need(token_, need, processes_named_by(*route_, target_));
        require_access(token_, need);
        if (!target_.text(session_parameter)) return target_.allow_only(route_->parameters);
        target_.allow_only(fmt::format("{} {}", route_->parameters, session_parameter));
    }

    // A proxy acknowledges the first bytes of an answer even if its client has left, so that proves no consent.
    void require_version_behind_proxy() const {
        const auto& request = parser_->get();
        if (names_a_version(request[http::field::if_match]) || target_.flag("check").value_or(false)) return;
        if (!came_through_proxy(request, services_.config.names)) return;
        throw Refusal(
            "this request did nothing. It came through a proxy or a balancer, which could deliver it late, so it must "
            "name a version. Send it with If-Match: \"unknown\", and then with the ETag that you get",
            Status::precondition_required);
    }

    void handle() {
        stage_ = Stage::answering;
        if (!needs_history_check() || !services_.calls().map() || !is_history_undecided()) return carry_out();
        services_.history().inquire(history_seen().value_or(0), [weak = weak_from_this()] {
            const auto session = weak.lock();
            try {
                if (session && session->attached()) session->carry_out();
            } catch (const Refusal& refusal) {
                session->refuse(refusal);
            }
        });
    }

    void carry_out() {
        if (!route_->works_out_of_touch && !services_.is_serving()) {
            throw Refusal(std::string(not_serving), Status::service_unavailable);
        }
        // The body may have taken a minute.
        if (route_->role) services_.access.require_still_valid(token_, route_->judging);
        if (needs_history_check()) check_history();
        auto& request = parser_->get();
        if (const auto head = std::move(head_of_chunks_)) request.base() = std::move(*head);
        std::string body = std::move(request.body());
        release_body();
        Exchange exchange{services_, token_, target_, request, body, reply()};
        record_if_action(*route_, request.target(), exchange);
        route_->handle(exchange);
    }

    [[nodiscard]] bool is_resumable_stream() const {
        return route_ != nullptr && (route_->handle == get_output || route_->handle == get_consumer_output);
    }

    [[nodiscard]] bool is_history_undecided() const {
        return services_.history().judge(history_seen().value_or(0)) == ClientHistory::Verdict::undecided;
    }

    [[nodiscard]] bool needs_history_check() const {
        if (route_->concerns_only_the_map && is_history_undecided()) return false;
        return route_->role && services_.is_serving() && (!route_->works_out_of_touch || is_resumable_stream());
    }

    [[nodiscard]] std::optional<HistoryMark> history_seen() const {
        return parse_history_mark(parser_->get()["Tandem-History"]);
    }

    void check_history() const {
        const std::optional<HistoryMark> seen = history_seen();
        if (!seen) throw Refusal("Tandem-History: expected a whole number");
        require_history(services_, token_, *seen);
    }

    // A higher mark would make the client forget one that may yet prove a loss.
    [[nodiscard]] std::string history_headers() const {
        const ClientHistory& history = services_.history();
        if (history.mark() == 0 || history.judge(history_seen().value_or(0)) != ClientHistory::Verdict::stands)
            return {};
        return fmt::format("Tandem-History: {}\r\n", history.mark());
    }

    void count_body(std::size_t bytes) {
        body_bytes_ += bytes;
        services_.arriving_body_bytes += bytes;
        // Small requests are spared, so that a crowd of slow uploads cannot stop single inputs.
        if (services_.arriving_body_bytes > limits::arriving_body_bytes && body_bytes_ > limits::command_bytes) {
            throw Refusal("too many large requests are arriving at once", Status::too_many_requests);
        }
    }

    void release_body() { services_.arriving_body_bytes -= std::exchange(body_bytes_, 0); }

    [[noreturn]] void refuse_as_too_large() const {
        if (!route_->role) throw Refusal("this request takes no body", Status::payload_too_large);
        throw Refusal(fmt::format("the body is too large: the limit for this request is {} bytes", route_->body_bytes),
                      Status::payload_too_large);
    }

    void refuse_unrouted() {
        const std::string methods = methods_for(target_);
        if (methods.empty()) {
            throw Refusal("there is no such path; a slash within a process's key is written %2F", Status::not_found);
        }
        reply().problem(Status::method_not_allowed, "this path takes " + methods, {}, "Allow: " + methods + "\r\n");
    }

    void refuse(const Refusal& refusal) {
        ++services_.figures->refusals;
        reply().problem(refusal.status(), refusal.what());
    }

    [[nodiscard]] std::string head(Status status) const {
        return fmt::format(
            "HTTP/1.1 {} {}\r\nDate: {}\r\nCache-Control: no-store\r\nX-Content-Type-Options: nosniff\r\n{}{}",
            static_cast<int>(status), std::string_view(http::obsolete_reason(status)), http_date(), history_headers(),
            cross_origin_headers(parser_->get()[http::field::origin], services_.dispatcher.map().get()));
    }

    [[nodiscard]] bool is_http_1_0() const { return parser_->get().version() == 10; }
    Reply reply() { return Reply(weak_from_this()); }
    void set_answer_bytes(std::size_t bytes) {
        services_.large_answer_bytes += bytes - std::exchange(answer_bytes_, bytes);
    }
    void on_detach() override {
        release_body();
        set_answer_bytes(0);
    }

    Services& services_;
    Stage stage_ = Stage::idle;
    std::optional<http::request_parser<http::string_body>> parser_;
    std::unique_ptr<http::request_header<>> head_of_chunks_;  // As it was before Beast mixed the trailers in.
    Target target_;
    const Route* route_ = nullptr;
    Grant token_;
    std::shared_ptr<HttpConsent> consent_;  // Null unless a command is being answered.
    bool unframed_ = false;
    std::size_t body_bytes_ = 0;    // This request's share of Services::arriving_body_bytes.
    std::size_t answer_bytes_ = 0;  // Its share of Services::large_answer_bytes.
};

}  // namespace

std::shared_ptr<Session> make_http_session(Connection& connection, Services& services) {
    return std::make_shared<HttpSession>(connection, services);
}

}  // namespace tandem::gateway
