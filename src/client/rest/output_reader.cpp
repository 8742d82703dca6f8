#include "client/rest/output_reader.hpp"

#include <fmt/core.h>

#include <boost/json/value.hpp>
#include <charconv>
#include <thread>

namespace tandem::rest {
namespace {

using namespace std::chrono_literals;

constexpr std::chrono::milliseconds keepalive = 100ms;
constexpr Duration longest_silence = 2s;
constexpr Duration pause_before_next_box = 50ms;

void read_field(std::string_view line, Event& event) {
    const auto colon = std::min(line.find(':'), line.size());
    const std::string_view field = line.substr(0, colon);
    std::string_view value = line.substr(std::min(colon + 1, line.size()));
    if (value.starts_with(' ')) value.remove_prefix(1);
    if (field == "event") event.name = value;
    if (field == "data") event.data.append(event.data.empty() ? "" : "\n").append(value);
    if (field == "history") std::from_chars(value.begin(), value.end(), event.history);
    if (field != "id") return;
    event.whole_id = value;
    if (std::uint64_t id = 0; std::from_chars(value.begin(), value.end(), id).ec == std::errc{}) event.id = id;
}

std::optional<Event> read_event(std::string_view& text) {
    const auto end = text.find("\n\n");
    if (end == std::string::npos) return std::nullopt;
    Event event;
    for (std::size_t start = 0, stop = 0; start < end; start = stop + 1) {
        stop = text.find('\n', start);
        read_field(text.substr(start, stop - start), event);
    }
    text.remove_prefix(end + 2);
    return event;
}

[[noreturn]] void throw_refusal(const std::string& problem) {
    constexpr unsigned conflict = 409;
    const Response response{.body = problem};
    boost::system::error_code error;
    const boost::json::value document = response.json();
    const boost::json::value* const status = document.find_pointer("/status", error);
    if (status != nullptr && *status == conflict) throw LeftBehind(response.problem());
    throw std::runtime_error(response.problem());
}

}  // namespace

std::optional<Event> take_event(std::string& text) {
    std::string_view rest = text;
    std::optional<Event> event = read_event(rest);
    text.erase(0, text.size() - rest.size());
    return event;
}

OutputReader::OutputReader(ClusterFile cluster, std::string_view process, std::optional<std::uint64_t> after)
    : cluster_(std::move(cluster)),
      target_(fmt::format("{}/output?eras=true&keepalive={}", process_path(process), keepalive.count())),
      position_(after),
      last_id_(after ? std::to_string(*after) : "") {}

OutputReader::OutputReader(ClusterFile cluster, Stream stream)
    : cluster_(std::move(cluster)),
      target_(fmt::format("{}keepalive={}", stream.target, keepalive.count())),
      last_id_(std::move(stream.last_id)),
      history_(stream.keeps_to_history ? std::optional<std::uint64_t>(0) : std::nullopt) {}

std::optional<Event> OutputReader::next(Duration timeout) {
    const Instant deadline = steady_now() + timeout;
    for (;;) {
        std::string_view rest = std::string_view(unread_).substr(taken_);
        while (auto event = read_event(rest)) {
            taken_ = unread_.size() - rest.size();
            trouble_.clear();
            note_history(event->history);
            if (event->id) position_ = event->id;
            if (!event->whole_id.empty()) last_id_ = event->whole_id;
            if (event->name == "refused") throw_refusal(event->data);
            if (event->name != "alive" && !event->data.empty()) return event;
        }
        if (steady_now() >= deadline) return std::nullopt;
        receive();
    }
}

void OutputReader::receive() {
    unread_.erase(0, std::exchange(taken_, 0));
    try {
        if (!connection_) connect();
        if (!connection_->read_some(unread_, longest_silence)) throw Unreachable("the box closed the stream");
    } catch (const Unreachable& error) {
        trouble_ = error.what();
        connection_.reset();
        unread_.clear();
        endpoint_ = (endpoint_ + 1) % cluster_.endpoints.size();
        std::this_thread::sleep_for(pause_before_next_box);
    }
}

void OutputReader::note_history(std::uint64_t seen) {
    if (history_) history_ = std::max(*history_, seen);
}

void OutputReader::connect() {
    Request request{.target = target_};
    if (history_) request.headers["Tandem-History"] = std::to_string(*history_);
    if (!last_id_.empty()) request.headers["Last-Event-ID"] = last_id_;
    auto connection = std::make_unique<Connection>(cluster_, cluster_.endpoints[endpoint_], longest_silence);
    Response response = connection->open(request, longest_silence);
    if (!response.ok()) {
        while (connection->read_some(response.body, longest_silence)) continue;
        if (response.asks_to_retry()) throw Unreachable(response.problem());
        throw std::runtime_error(response.problem());
    }
    connection_ = std::move(connection);
    ++openings_;
}

}  // namespace tandem::rest
