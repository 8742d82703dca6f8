// A process's output as Server-Sent Events.
#include <fmt/compile.h>
#include <fmt/format.h>

#include "gateway/http/routes.hpp"
#include "gateway/http/text.hpp"

namespace tandem::gateway {
namespace {

using std::chrono::milliseconds;

constexpr std::uint64_t default_keepalive_ms = 1000;
constexpr std::uint64_t shortest_keepalive_ms = 20;
constexpr std::uint64_t longest_keepalive_ms = 3'600'000;

class EventStream final : public Session, public FeedReader {
public:
    EventStream(Takeover takeover, Services& services, Token token, Duration keepalive)
        : Session(takeover.connection),
          services_(services),
          token_(std::move(token)),
          keepalive_(keepalive),
          head_(std::move(takeover.head)),
          chunked_(takeover.chunked) {}

    void open(std::string process, std::optional<RecordNumber> after, bool is_resumed) {
        starts_now_ = !after;
        if (is_resumed) unsaid_position_ = after;
        expect_next_event();
        // A browser gives up for good on any status but 200, so even a box that cannot serve says 200 and then ends.
        if (!services_.is_serving()) return end(not_serving);
        services_.feeds().add(*this, std::move(process), after);
        // Otherwise the headers wait for the position, so that what the client sends on seeing them is not missed.
        if (after) events();
    }

    void on_input(Buffer& input) override { input.clear(); }

    void on_alarm() override {
        on_cluster_change();
        if (ended_) return;
        if (connection().unsent_bytes() == 0 && services_.feeds().in_touch(*this)) {
            events().append("event: alive\n");
            repeat_position().append("data: {}\n\n");
        }
        expect_next_event();
    }

    void before_write() override {
        Buffer& out = connection().output();
        if (!head_.empty()) {
            out.append(std::exchange(head_, {}));
            out.append("Content-Type: text/event-stream\r\nX-Accel-Buffering: no\r\nConnection: close\r\n");
            out.append(chunked_ ? "Transfer-Encoding: chunked\r\n\r\n" : "\r\n");
        }
        if (!events_.empty()) {
            if (chunked_) out.append(fmt::format(FMT_COMPILE("{:x}\r\n"), events_.size()));
            out.append(events_.view());
            if (chunked_) out.append("\r\n");
            if (events_.size() > limits::unsent_bytes) events_ = Buffer();
            events_.clear();
        }
        if (ended_ && chunked_) out.append("0\r\n\r\n");
    }

    void on_all_sent() override { services_.feeds().resume(*this); }

    void on_cluster_change() override {
        if (!services_.is_serving()) return end(not_serving);
        if (services_.access.is_revoked(token_)) end("the token has been revoked");
    }

    void on_start(RecordNumber after) override {
        if (starts_now_) append_id(after).append("\n");
    }

    void on_record(RecordNumber number, ByteView message) override {
        append_id(number).append("data: ");
        services_.catalog.append_record_json(message, events_);
        events_.append("\n\n");
    }

    void on_missed(RecordNumber first, RecordNumber last) override {
        events().append("event: gap\n");
        append_id(last).append(fmt::format("data: {{\"first\":{},\"last\":{}}}\n\n", first, last));
    }

    void on_reset(RecordNumber after) override {
        events().append("event: reset\n");
        append_id(after).append(fmt::format("data: {{\"after\":{}}}\n\n", after));
    }

    [[nodiscard]] bool is_full() const override { return reader_is_behind(events_.size()); }

private:
    Buffer& events() {
        if (events_.empty()) {
            connection().output();
            expect_next_event();
        }
        return events_;
    }

    Buffer& append_id(RecordNumber number) {
        const fmt::format_int digits(number);
        events().append("id: ");
        events_.append({digits.data(), digits.size()});
        events_.append("\n");
        unsaid_position_.reset();
        return events_;
    }

    // By the letter of the standard, a reader forgets its position if a new connection's first event has no id.
    Buffer& repeat_position() { return unsaid_position_ ? append_id(*unsaid_position_) : events(); }

    void expect_next_event() { connection().set_alarm(services_.now() + keepalive_); }

    void end(std::string_view why) {
        repeat_position().append(fmt::format(": {}\nretry: 500\n\n", why));
        ended_ = true;
        connection().finish();
    }

    void on_detach() override { services_.feeds().remove(*this); }

    Services& services_;
    Token token_;
    Duration keepalive_;
    std::string head_;  // Until it has been sent.
    Buffer events_;     // This turn's.
    std::optional<RecordNumber> unsaid_position_;
    bool chunked_;
    bool starts_now_ = false;
    bool ended_ = false;
};

}  // namespace

void get_output(Exchange& exchange) {
    std::string process = exchange.process();
    std::optional<RecordNumber> after = exchange.target.count("after");
    const std::string_view last_id = exchange.header("Last-Event-ID").value_or("");
    if (!last_id.empty()) after = parse_count(last_id, "Last-Event-ID");
    const std::uint64_t keepalive_ms = exchange.target.count("keepalive").value_or(default_keepalive_ms);
    if (keepalive_ms == 0) throw Refusal("keepalive: expected a number of milliseconds above zero");
    const milliseconds keepalive(std::clamp(keepalive_ms, shortest_keepalive_ms, longest_keepalive_ms));

    Takeover takeover = exchange.reply.take_over();
    Connection& connection = takeover.connection;
    const auto stream =
        std::make_shared<EventStream>(std::move(takeover), exchange.services, exchange.token, keepalive);
    connection.hand_over(stream);
    stream->open(std::move(process), after, !last_id.empty());
}

}  // namespace tandem::gateway
