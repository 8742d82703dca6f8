// The gateways that wait for deferred replies, so that a primary can send each reply as soon as it is made. This is in
// no snapshot, and losing it costs only time: a gateway also asks now and then (dispatch/calls_for_replies.cpp).
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>

#include "protocol/pushed_reply.hpp"

namespace tandem::runtime {

class ReplyRoutes {
public:
    void add(ReplyId reply, Endpoint gateway, WallTime now) {
        constexpr Duration generation = std::chrono::seconds(2);  // A gateway that still waits has asked again by then.
        if (now - turned_at_ >= generation || now < turned_at_ - generation) {
            earlier_ = std::exchange(latest_, {});
            turned_at_ = now;
        }
        latest_.insert_or_assign(reply, gateway);
    }

    std::optional<Endpoint> take(ReplyId reply) {
        for (auto* const routes : {&latest_, &earlier_}) {
            const auto found = routes->find(reply);
            if (found == routes->end()) continue;
            const Endpoint gateway = found->second;
            routes->erase(found);
            return gateway;
        }
        return std::nullopt;
    }

private:
    boost::unordered_flat_map<ReplyId, Endpoint> latest_;
    boost::unordered_flat_map<ReplyId, Endpoint> earlier_;
    WallTime turned_at_;
};

}  // namespace tandem::runtime
