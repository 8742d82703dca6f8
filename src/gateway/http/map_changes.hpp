// Changing the map for an HTTP request.
#pragma once

#include <boost/json/object.hpp>

#include "gateway/http/exchange.hpp"

namespace tandem::gateway {

// `answer` is given a map that has the change. If too few disks have that map, the status is 202 and "pending".
// If there is a `go_on`, it is called once the change is made, and answers instead.
void make_change(const Exchange& exchange, const change::Any& change,
                 std::function<boost::json::object(const Map&)> answer, std::function<void()> go_on = {});
// The same, for a handler that makes its change in a later turn.
using ChangeMaker =
    std::function<void(const change::Any&, std::function<boost::json::object(const Map&)>, std::function<void()>)>;
ChangeMaker change_maker(const Exchange& exchange);
// The answer is {"status":DONE}.
void make_change(const Exchange& exchange, const change::Any& change, const char* done,
                 std::function<void()> go_on = {});

}  // namespace tandem::gateway
