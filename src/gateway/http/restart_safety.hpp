// When an operator, or a machine in the operator's place, may restart the next box.
#pragma once

#include <boost/json/value.hpp>
#include <string>

namespace tandem::gateway {

// Empty if that status shows the cluster as whole as it gets. Health is not enough, since that allows a box to be down.
// Anybody may read the words, so they name nothing.
std::string objection_to_restart(const boost::json::value& status);

}  // namespace tandem::gateway
