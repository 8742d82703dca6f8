#include "gateway/http/line_stream.hpp"

#include <fmt/format.h>

#include "gateway/http/text.hpp"

namespace tandem::gateway {
namespace {

constexpr Duration gap_between_looks = std::chrono::seconds(1);  // At whether the client reads.

}  // namespace

LineStream::LineStream(const Takeover& takeover, const Exchange& exchange)
    : Session(takeover.connection),
      services_(exchange.services),
      token_(exchange.token),
      head_(takeover.head),
      chunked_(takeover.chunked) {}

void LineStream::begin() {
    has_begun_ = true;
    connection().output().append(
        fmt::format("{}Content-Type: application/x-ndjson\r\nX-Accel-Buffering: no\r\nConnection: close\r\n{}\r\n",
                    head_, chunked_ ? "Transfer-Encoding: chunked\r\n" : ""));
}

void LineStream::send(ByteView lines) {
    if (lines.empty()) return;
    Buffer& out = connection().output();
    if (chunked_) out.append(fmt::format("{:x}\r\n", lines.size()));
    out.append(lines);
    if (chunked_) out.append("\r\n");
}

void LineStream::note_progress() {
    give_up_at_ = services_.now() + cut_lease * 3 / 4;
    connection().set_alarm(services_.now() + gap_between_looks);
    on_progress();
}

// An alarm that the request's session set may still ring before the stream has begun.
void LineStream::on_alarm() {
    if (!has_begun_) return;
    const std::uint64_t taken = connection().bytes_taken();
    if (std::exchange(bytes_taken_, taken) != taken) return note_progress();
    if (services_.now() + gap_between_looks / 2 >= give_up_at_) return break_off("the client has stopped reading");
    connection().set_alarm(services_.now() + gap_between_looks);
}

void LineStream::on_cluster_change() {
    if (services_.access.is_revoked(token_)) break_off(services_.access.why_revoked(token_), Status::unauthorized);
}

void LineStream::end(std::uint64_t count, const query::WaitingInputs& waiting) {
    const std::string lack = waiting.count == 0 ? ""
                                                : fmt::format(R"(,"waiting_inputs":{},"waiting_at":{})", waiting.count,
                                                              json_string(waiting.at));
    end_with(fmt::format(R"({{"end":{},"count":{}{}}})", waiting.count == 0, count, lack));
}

void LineStream::break_off(std::string_view why, Status status) {
    if (has_begun_ || !is_open()) return end_with(fmt::format(R"({{"error":{}}})", json_string(why)));
    const std::string body = problem_json(status, why);
    connection().output().append(
        fmt::format("HTTP/1.1 {} {}{}Content-Type: application/problem+json\r\nContent-Length: {}\r\n{}"
                    "Connection: close\r\n\r\n{}",
                    static_cast<int>(status), std::string_view(obsolete_reason(status)), head_.substr(head_.find('\r')),
                    body.size(), status == Status::unauthorized ? "WWW-Authenticate: Bearer\r\n" : "", body));
    has_ended_ = true;
    connection().finish();
}

void LineStream::end_with(const std::string& last_line) {
    if (!is_open()) return;
    send(last_line + "\n");
    if (chunked_) connection().output().append("0\r\n\r\n");
    has_ended_ = true;
    connection().finish();
}

}  // namespace tandem::gateway
