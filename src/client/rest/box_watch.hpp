// Tells a box that is slow to answer from one that has lost power, which no timeout can. While a request waits, the box
// is pinged over another connection. It counts as dead only if it is silent there too while another box answers, so a
// slow query or a slow link makes nobody leave.
#pragma once

#include "client/rest/connection.hpp"

namespace tandem::rest {

class BoxWatch {
public:
    // A request that has had no byte for this long has its box pinged.
    static constexpr Duration quiet = std::chrono::seconds(1);
    static constexpr Duration first_allowed = std::chrono::seconds(2);  // For the answer to a ping.

    explicit BoxWatch(const ClusterFile& cluster) : cluster_{.endpoints = cluster.endpoints, .ca = cluster.ca} {}

    void begin_request() { allowed_ = first_allowed; }
    // It may take some seconds, but returns by the deadline.
    [[nodiscard]] bool is_dead(const std::string& endpoint, Instant deadline);

private:
    [[nodiscard]] bool answers(const std::string& endpoint, Duration allowed) const;

    ClusterFile cluster_;
    // It doubles with each box that is found dead, in case the request itself keeps its box from answering.
    Duration allowed_ = first_allowed;
};

}  // namespace tandem::rest
