// Asks a cluster, not a box: a request that meets a dead, silent or cut-off box is sent again to the next.
// So every request given to it must be safe to repeat. For one thread.
#pragma once

#include <memory>

#include "client/rest/connection.hpp"

namespace tandem::rest {

// The box to try next. Neighbours in a long list tend to share a zone, so this goes about a third of the way round.
// It comes to every box in turn.
std::size_t endpoint_after(std::size_t place, std::size_t count);

class Client {
public:
    explicit Client(ClusterFile cluster, Duration patience = std::chrono::seconds(30));

    // The first answer that is not "try again" (429, 503 or a proxy's error). Throws Unreachable once patience has run
    // out, or at once if nothing listens on any endpoint. Each try waits longer than the last, starting from
    // `expected`, but leaves a box that has died within about three seconds.
    Response call(const Request& request, Duration expected = std::chrono::seconds(2));

    // The same, but returns the body, and throws std::runtime_error with the cause unless the request succeeded.
    boost::json::value ask(const Request& request, Duration expected = std::chrono::seconds(2));
    boost::json::value get(const std::string& target) { return ask({.target = target}); }

    // As `call`, for a request that changes something. It names the version of that thing, which a first try fetches,
    // so a try that is given up cannot undo a later command.
    Response command(Request request, Duration expected = std::chrono::seconds(2));

    // The next request goes to the next box first.
    void move_on();

    // Whether the last request was sent more than once, so that an earlier try may have taken effect.
    [[nodiscard]] bool was_repeated() const { return repeated_; }
    // Where the next request goes first.
    [[nodiscard]] const std::string& endpoint() const { return cluster_.endpoints[endpoint_]; }
    [[nodiscard]] const ClusterFile& cluster() const { return cluster_; }
    // For a stream's own connection.
    [[nodiscard]] const std::shared_ptr<BoxWatch>& watch() const { return watch_; }

private:
    ClusterFile cluster_;
    Duration patience_;
    std::shared_ptr<BoxWatch> watch_;
    std::size_t endpoint_ = 0;
    std::unique_ptr<Connection> connection_;
    std::string last_trouble_;  // Why a box could not answer, in any try of the latest command.
    bool repeated_ = false;
};

}  // namespace tandem::rest
