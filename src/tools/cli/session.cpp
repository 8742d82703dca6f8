#include "tools/cli/session.hpp"

#include <fmt/format.h>

#include <future>

#include "tools/cli/login/kept_sign_in.hpp"
#include "tools/cli/terminal.hpp"

namespace tandem::cli {
namespace {

namespace json = boost::json;

ClusterFile cluster_of(const SessionOptions& options) {
    ClusterFile cluster = named_cluster(options);
    if (!options.token.empty()) {
        cluster.token = options.token;
    } else if (const KeptSignIn kept(options.cluster_file, cluster); kept.exists()) {
        cluster.token_source = kept.token_source();
    } else if (cluster.token.empty()) {
        throw std::runtime_error(options.cluster_file.string() +
                                 ": 'token' is missing. Give --token, or run `tandem login`");
    }
    return cluster;
}

std::optional<rest::Response> try_status(const ClusterFile& cluster, const std::string& endpoint, Duration patience) {
    try {
        return rest::Connection(cluster, endpoint, patience).call({.target = "/v1/status"}, patience);
    } catch (const rest::Unreachable&) {
        return std::nullopt;
    }
}

enum class Worth : std::uint8_t { none, cut_off, in_touch };

Worth worth_of(const std::optional<rest::Response>& status) {
    if (!status || !status->ok()) return Worth::none;
    return field(status->json(), "in_touch") == true ? Worth::in_touch : Worth::cut_off;
}

}  // namespace

ClusterFile named_cluster(const SessionOptions& options) {
    if (options.cluster_file.empty()) {
        throw std::runtime_error(
            "which cluster? Give --cluster DIR/cluster.json or set TANDEM_CLUSTER.\n"
            "`tandem up --dir DIR` starts one on this machine.");
    }
    return load_cluster_addresses(options.cluster_file);
}

std::vector<std::optional<rest::Response>> statuses_at(const ClusterFile& cluster,
                                                       std::span<const std::string> endpoints, Duration patience) {
    std::vector<std::future<std::optional<rest::Response>>> asked;
    for (const std::string& endpoint : endpoints) {
        asked.push_back(std::async(std::launch::async, try_status, std::cref(cluster), endpoint, patience));
    }
    std::vector<std::optional<rest::Response>> answers;
    answers.reserve(asked.size());
    for (auto& answer : asked) answers.push_back(answer.get());
    return answers;
}

Session::Session(const SessionOptions& options) : Session(options, cluster_of(options)) {}

Session::Session(SessionOptions options, ClusterFile cluster)
    : options_(std::move(options)), client_(std::move(cluster), timeout()) {}

bool Session::reread_cluster_file() try {
    client_ = rest::Client(cluster_of(options_), timeout());
    return true;
} catch (const std::runtime_error&) {
    return false;
}

Duration Session::timeout() const {
    return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(options_.timeout_seconds));
}

rest::Response Session::ask(const rest::Request& request, Duration expected) {
    rest::Response response = client_.call(request, expected);
    if (!response.ok()) throw std::runtime_error(response.problem());
    return response;
}

// All at once, because in turn a cluster's worth of silent boxes would use up the timeout.
rest::Response Session::ask_status() {
    ClusterFile cluster = client_.cluster();
    const Duration patience = std::min<Duration>(std::chrono::seconds(1), timeout());
    std::vector<std::optional<rest::Response>> answers{try_status(cluster, cluster.endpoints.front(), patience)};
    if (worth_of(answers.front()) != Worth::in_touch) {
        std::ranges::move(statuses_at(cluster, std::span(cluster.endpoints).subspan(1), patience),
                          std::back_inserter(answers));
    }
    const auto best = std::ranges::max_element(answers, {}, worth_of);
    // The client waits for slow boxes, and knows how to say what is wrong.
    if (worth_of(*best) == Worth::none) return ask({.target = "/v1/status"}, patience);
    std::ranges::rotate(cluster.endpoints, cluster.endpoints.begin() + (best - answers.begin()));
    client_ = rest::Client(std::move(cluster), timeout());
    return best->value();  // NOLINT(bugprone-unchecked-optional-access): it has some worth.
}

rest::Response Session::command(const rest::Request& request) {
    rest::Response response = client_.command(request);
    if (!response.ok()) throw std::runtime_error(response.problem());
    return response;
}

rest::Response Session::change(const rest::Request& request, Duration each_try) {
    constexpr unsigned pending = 202;
    status();
    rest::Response response = client_.command(request, each_try);
    if (response.status == pending) complain("pending: " + response.problem());
    if (response.ok()) return response;
    const char* const doubt = "\nAn earlier try was not confirmed, but may be what made this change.";
    throw std::runtime_error(response.problem() + (client_.was_repeated() && response.status == 409 ? doubt : ""));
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

void require_in_module(Session& session, std::string_view prefix, const std::vector<std::string>& messages) {
    if (prefix.empty() && messages.empty()) return;
    const rest::Response response = session.client().call({.target = "/v1/schema"});
    if (!response.ok()) return;
    const boost::json::value schema = response.json();
    std::vector<std::string> types;
    std::vector<std::string> unknown = messages;
    bool is_matched = false;
    for (const auto& [type, process] : schema.at("processes").as_object()) {
        const std::string start = types.emplace_back(type) + '/';
        if (!start.starts_with(prefix) && !prefix.starts_with(start)) continue;
        is_matched = true;
        for (const boost::json::value& name : list_at(process, "accepts"))
            std::erase(unknown, name.as_string().c_str());
    }
    if (!is_matched) {
        throw std::runtime_error(fmt::format("no process's name can start with \"{}\"; the module has the types: {}",
                                             prefix, fmt::join(types, ", ")));
    }
    if (!unknown.empty())
        throw std::runtime_error(fmt::format("no process under \"{}\" takes {} from clients", prefix, unknown.front()));
}

}  // namespace tandem::cli
