// The two halves of an erasure, for the commands that make one.
#pragma once

#include "protocol/erasure.hpp"
#include "tools/cli/session.hpp"

namespace tandem::cli {

// Returns the cluster's answer once the boxes have their orders.
boost::json::value begin_erasure(Session& session, const std::string& process);

struct UnfinishedBoxes {
    std::vector<std::string> running;
    std::vector<std::string> away;
};
UnfinishedBoxes unfinished_in(const boost::json::value& status, ErasureNumber erasure);
// Waits however long the running boxes take, and now and then says that they are still `doing` so. Returns the boxes
// that are away.
std::vector<std::string> await_purge(Session& session, ErasureNumber erasure, std::string_view doing);

}  // namespace tandem::cli
