#include "cli/session.hpp"

#include <set>

#include "cli/terminal.hpp"

namespace tandem::cli {
namespace {

namespace json = boost::json;

ClusterFile cluster_of(const SessionOptions& options) {
    if (options.cluster_file.empty()) {
        throw std::runtime_error(
            "which cluster? Give --cluster DIR/cluster.json or set TANDEM_CLUSTER.\n"
            "`tandem up --dir DIR` starts one on this machine.");
    }
    ClusterFile cluster = load_cluster_file(options.cluster_file);
    if (!options.token.empty()) cluster.token = options.token;
    return cluster;
}

}  // namespace

Session::Session(SessionOptions options) : options_(std::move(options)), client_(cluster_of(options_), timeout()) {}

Duration Session::timeout() const {
    return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(options_.timeout_seconds));
}

rest::Response Session::ask(const rest::Request& request, Duration expected) {
    rest::Response response = client_.call(request, expected);
    if (!response.ok()) throw std::runtime_error(response.problem());
    return response;
}

rest::Response Session::ask_status() {
    const Instant deadline = steady_now() + timeout();
    std::set<std::string> asked;
    for (;; client_.move_on()) {
        rest::Response response = ask({.target = "/v1/status"}, std::chrono::seconds(1));
        const json::value status = response.json();
        const bool is_repeat = !asked.insert(text_at(status, "answered_by")).second;
        if (field(status, "in_touch") == true || is_repeat || steady_now() > deadline) return response;
    }
}

rest::Response Session::change(const rest::Request& request) {
    status();
    return ask(request, std::chrono::seconds(15));
}

void Session::report(const rest::Response& answer, std::string_view sentence) const {
    wants_json() ? say_json(answer.body) : say_line(sentence);
}

const json::value& field(const json::value& object, std::string_view name) {
    static const json::value absent;
    const json::value* found = object.is_object() ? object.get_object().if_contains(name) : nullptr;
    return found != nullptr ? *found : absent;
}

std::string text_at(const json::value& object, std::string_view name) {
    const json::value& value = field(object, name);
    return value.is_null() ? "" : brief(value, std::string::npos);
}

std::uint64_t count_at(const json::value& object, std::string_view name) {
    const json::value& value = field(object, name);
    return value.is_null() ? 0 : value.to_number<std::uint64_t>();
}

const json::array& list_at(const json::value& object, std::string_view name) {
    static const json::array absent;
    const json::value& value = field(object, name);
    return value.is_null() ? absent : value.as_array();
}

}  // namespace tandem::cli
