#include "gateway/http/event_stream.hpp"

#include <fmt/compile.h>
#include <fmt/format.h>

namespace tandem::gateway {
namespace {

constexpr std::uint64_t default_keepalive_ms = 1000;
constexpr std::uint64_t shortest_keepalive_ms = 20;
constexpr std::uint64_t longest_keepalive_ms = 3'600'000;

}  // namespace

Duration keepalive_of(const Exchange& exchange) {
    const std::uint64_t keepalive_ms = exchange.target.count("keepalive").value_or(default_keepalive_ms);
    if (keepalive_ms == 0) throw Refusal("keepalive: expected a number of milliseconds above zero");
    return std::chrono::milliseconds(std::clamp(keepalive_ms, shortest_keepalive_ms, longest_keepalive_ms));
}

EventStream::EventStream(Takeover takeover, const Exchange& exchange, Duration keepalive)
    : Session(takeover.connection),
      services_(exchange.services),
      token_(exchange.token),
      keepalive_(keepalive),
      head_(std::move(takeover.head)),
      chunked_(takeover.chunked),
      tells_history_(exchange.header("Tandem-History").has_value()) {}

void EventStream::begin() {
    expect_next_event();
    // A browser gives up for good on any status but 200, so even a box that cannot serve says 200 and then ends.
    on_cluster_change();
    if (!ended_) start();
}

void EventStream::on_alarm() {
    on_cluster_change();
    if (ended_) return;
    if (connection().unsent_bytes() == 0 && is_in_touch()) {
        events().append("event: alive\n");
        repeat_position();
        events_.append("data: {}\n\n");
    }
    expect_next_event();
}

void EventStream::before_write() {
    Buffer& out = connection().output();
    if (!head_.empty()) {
        out.append(std::exchange(head_, {}));
        out.append("Content-Type: text/event-stream\r\nX-Accel-Buffering: no\r\nConnection: close\r\n");
        out.append(chunked_ ? "Transfer-Encoding: chunked\r\n\r\n" : "\r\n");
    }
    if (!events_.empty()) {
        // It joins the first event, so that nobody has a record without a mark that covers it.
        const HistoryMark mark = tells_history_ ? services_.history().mark() : 0;
        const std::string field = mark > mark_ ? fmt::format("history: {}\n", mark_ = mark) : "";
        if (chunked_) out.append(fmt::format(FMT_COMPILE("{:x}\r\n"), field.size() + events_.size()));
        out.append(field);
        out.append(events_.view());
        if (chunked_) out.append("\r\n");
        if (events_.size() > limits::unsent_bytes) events_ = Buffer();
        events_.clear();
    }
    if (ended_ && chunked_) out.append("0\r\n\r\n");
}

void EventStream::on_cluster_change() {
    if (!services_.is_serving()) return end(not_serving);
    if (services_.access.is_revoked(token_)) end(services_.access.why_revoked(token_));
}

Buffer& EventStream::events() {
    if (events_.empty()) {
        connection().output();
        expect_next_event();
    }
    return events_;
}

void EventStream::expect_next_event() {
    connection().set_alarm(services_.now() + keepalive_);
}

void EventStream::refuse(const Refusal& refusal) {
    if (ended_) return;
    const std::string problem = problem_json(refusal.status(), refusal.what());
    if (head_.empty() || !events_.empty()) {
        events().append(fmt::format("event: refused\ndata: {}\n", problem));
    } else {
        connection().output().append(
            fmt::format("HTTP/1.1 {} {}{}Content-Type: application/problem+json\r\nContent-Length: {}\r\nConnection: "
                        "close\r\n\r\n{}",
                        static_cast<int>(refusal.status()), std::string_view(obsolete_reason(refusal.status())),
                        head_.substr(head_.find('\r')), problem.size(), problem));
        head_.clear();
        chunked_ = false;
    }
    ended_ = true;
    connection().finish();
}

void EventStream::end(std::string_view why) {
    if (ended_) return;
    repeat_position();
    events().append(fmt::format(": {}\nretry: 500\n\n", why));
    ended_ = true;
    connection().finish();
}

}  // namespace tandem::gateway
