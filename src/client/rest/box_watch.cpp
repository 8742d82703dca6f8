#include "client/rest/box_watch.hpp"

#include <algorithm>

#include "client/rest/client.hpp"

namespace tandem::rest {

bool BoxWatch::is_dead(const std::string& endpoint, Instant deadline) {
    constexpr std::size_t most_witnesses = 3;  // Two other boxes may be dead as well.
    constexpr Duration most_allowed = std::chrono::seconds(16);
    const std::vector<std::string>& all = cluster_.endpoints;
    const auto within = [&](Duration allowed) { return std::min<Duration>(allowed, deadline - steady_now()); };
    if (all.size() < 2 || answers(endpoint, within(allowed_))) return false;
    auto place = static_cast<std::size_t>(std::ranges::find(all, endpoint) - all.begin());
    for (std::size_t asked = 0; asked < std::min(most_witnesses, all.size() - 1); ++asked) {
        place = endpoint_after(place, all.size());
        if (!answers(all[place], within(quiet))) continue;
        allowed_ = std::min(2 * allowed_, most_allowed);
        return true;
    }
    return false;
}

// A box that cannot serve says so to the request itself. An error that is no box's is a proxy's word that it is gone.
bool BoxWatch::answers(const std::string& endpoint, Duration allowed) const try {
    const Instant deadline = steady_now() + allowed;
    const Response response =
        Connection(cluster_, endpoint, allowed).call({.target = "/v1/ping"}, deadline - steady_now());
    return response.status < 500 || response.is_of_a_box();
} catch (const Unreachable&) {
    return false;
}

}  // namespace tandem::rest
