#include "client/rest/client.hpp"

#include <fmt/core.h>

#include <numeric>
#include <thread>

#include "client/rest/box_watch.hpp"

namespace tandem::rest {
namespace {

using namespace std::chrono_literals;

constexpr Duration pause_between_rounds = 100ms;
// However long an answer may take, a box that lives takes a connection at once. This grows with each round in which
// none does.
constexpr Duration first_time_to_connect = 2s;

}  // namespace

std::size_t endpoint_after(std::size_t place, std::size_t count) {
    std::size_t step = count <= 5 ? 1 : (count + 2) / 3;
    while (std::gcd(step, count) != 1) ++step;
    return (place + step) % count;
}

Client::Client(ClusterFile cluster, Duration patience)
    : cluster_(std::move(cluster)), patience_(patience), watch_(std::make_shared<BoxWatch>(cluster_)) {}

Response Client::call(const Request& request, Duration expected) {
    const Instant deadline = steady_now() + patience_;
    const std::size_t endpoints = cluster_.endpoints.size();
    repeated_ = false;
    watch_->begin_request();
    std::string trouble;
    std::size_t refusals_in_a_row = 0;
    std::size_t unconnected = 0;
    for (std::size_t tries = 1;; ++tries) {
        const Instant start = steady_now();
        const Duration timeout = std::min(expected, deadline - start);
        try {
            const Duration to_connect = first_time_to_connect * static_cast<int>(1 + unconnected++ / endpoints);
            if (!connection_)
                connection_ = std::make_unique<Connection>(cluster_, endpoint(), std::min(to_connect, timeout), watch_);
            unconnected = 0;
            Response response = connection_->call(request, timeout);
            if (response.headers.contains("connection") && response.headers["connection"] == "close")
                connection_.reset();
            if (!response.asks_to_retry()) return response;
            throw Unreachable(fmt::format("{}: {}", cluster_.endpoints[endpoint_], response.problem()));
        } catch (const Refused& error) {
            if (trouble.empty()) trouble = error.what();
            ++refusals_in_a_row;
        } catch (const Unreachable& error) {
            // A try that the deadline cut short says less than the one before it.
            if (trouble.empty() || steady_now() < deadline) trouble = error.what();
            last_trouble_ = trouble;
            refusals_in_a_row = 0;
            repeated_ = true;
        }
        move_on();
        if (refusals_in_a_row == endpoints)
            throw Unreachable(fmt::format("no box of the cluster is running ({})", trouble));
        if (steady_now() - start >= timeout) expected = expected * 3 / 2;
        if (tries % endpoints == 0) std::this_thread::sleep_for(pause_between_rounds);
        if (steady_now() >= deadline) throw Unreachable(fmt::format("no box could answer in time ({})", trouble));
    }
}

Response Client::command(Request request, Duration expected) {
    constexpr unsigned precondition_failed = 412;
    request.headers["If-Match"] = R"("unknown")";
    last_trouble_.clear();
    Response response = call(request, expected);
    for (const Instant deadline = steady_now() + patience_; response.status == precondition_failed;) {
        if (steady_now() >= deadline) {
            // A try that failed half way changes the version too.
            throw Unreachable(last_trouble_.empty() ? "other commands kept changing the same thing" : last_trouble_);
        }
        const bool was_repeated = repeated_;
        request.headers["If-Match"] = response.headers.at("etag");
        response = call(request, expected);
        repeated_ |= was_repeated;
    }
    return response;
}

void Client::move_on() {
    connection_.reset();
    endpoint_ = endpoint_after(endpoint_, cluster_.endpoints.size());
}

boost::json::value Client::ask(const Request& request, Duration expected) {
    const Response response = call(request, expected);
    if (!response.ok()) throw std::runtime_error(response.problem());
    return response.json();
}

}  // namespace tandem::rest
