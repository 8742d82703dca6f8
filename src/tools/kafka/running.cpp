#include "tools/kafka/running.hpp"

#include <fmt/chrono.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <thread>

namespace tandem::kafka {
namespace {

using namespace std::chrono_literals;

std::atomic<bool> has_been_interrupted = false;

}  // namespace

ClusterFile starting_at(ClusterFile cluster, std::size_t first_box) {
    std::vector<std::string>& endpoints = cluster.endpoints;
    std::ranges::rotate(endpoints, endpoints.begin() + static_cast<std::ptrdiff_t>(first_box % endpoints.size()));
    return cluster;
}

void log_line(std::string_view line) {
    fmt::print(stderr, "{:%FT%TZ} {}\n", fmt::gmtime(std::time(nullptr)), line);
}

void catch_interruptions() {
    // A second signal ends the program at once, which is as safe.
    struct sigaction action {};
    action.sa_handler = [](int /*signal*/) { has_been_interrupted = true; };
    action.sa_flags = static_cast<int>(SA_RESETHAND);
    for (const int signal : {SIGINT, SIGTERM}) ::sigaction(signal, &action, nullptr);
    std::signal(SIGPIPE, SIG_IGN);
}

bool is_interrupted() {
    return has_been_interrupted;
}

std::function<bool()> after_grace(Duration grace, std::function<bool()> is_wanted) {
    return [grace, is_wanted = std::move(is_wanted), end = Instant::max()]() mutable {
        if (end == Instant::max() && is_wanted()) end = steady_now() + grace;
        return steady_now() >= end;
    };
}

PatientClient::PatientClient(ClusterFile cluster, std::size_t first_box, std::function<bool()> is_stopped)
    : client_(starting_at(std::move(cluster), first_box), 15s), is_stopped_(std::move(is_stopped)) {}

std::optional<rest::Response> PatientClient::try_to_call(const rest::Request& request) {
    try {
        rest::Response response = client_.call(request, 3s);
        if (response.status == 400 && is_from_earlier_release(response.problem())) {
            client_.move_on();
            throw rest::Unreachable(std::string(earlier_release_trouble));
        }
        logged_trouble_.clear();
        return response;
    } catch (const rest::Unreachable& error) {
        if (std::exchange(logged_trouble_, error.what()) != error.what())
            log("Waiting for the cluster: {}", logged_trouble_);
    }
    pause(500ms);
    return std::nullopt;
}

rest::Response PatientClient::call(const rest::Request& request) {
    while (true) {
        if (std::optional<rest::Response> response = try_to_call(request)) return std::move(*response);
    }
}

rest::Response PatientClient::ask(const rest::Request& request) {
    rest::Response response = call(request);
    if (!response.ok()) throw std::runtime_error(response.problem());
    return response;
}

bool is_from_earlier_release(std::string_view problem) {
    return problem.starts_with("unknown query parameter");
}

std::shared_ptr<const schema::Schema> fetch_module(PatientClient& client, std::string_view name) {
    const std::string target = fmt::format("/v1/schema?encoded=true{}{}", name.empty() ? "" : "&module=", name);
    return schema::shared_schema(client.ask({.target = target}).body);
}

std::shared_ptr<const schema::Schema> fetch_module_with(PatientClient& client, std::uint32_t fingerprint) {
    const std::string target = fmt::format("/v1/schema?encoded=true&message={}", fingerprint);
    return schema::shared_schema(client.ask({.target = target}).body);
}

void PatientClient::pause(Duration length) const {
    if (is_stopped_()) throw Stopped();
    std::this_thread::sleep_for(length);
}

}  // namespace tandem::kafka
