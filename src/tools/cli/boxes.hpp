// The boxes that a status lists, and their files in the operator's folder.
#pragma once

#include <boost/json.hpp>
#include <functional>

#include "io/config/founding.hpp"
#include "tools/cli/session.hpp"

namespace tandem::cli {

std::string box_path(const std::string& name);
BoxAddress address_of(const boost::json::value& box);
boost::json::object to_json(const BoxAddress& box);
std::vector<std::string> endpoints_of(const std::vector<BoxAddress>& boxes);
// These three leave out removed boxes. `box_named` throws if there is none.
std::optional<BoxId> find_box(const boost::json::value& status, const std::string& name);
boost::json::value box_named(const boost::json::value& status, const std::string& name);
std::vector<BoxAddress> members_of(const boost::json::value& status);

ClusterFolder folder_around(const Session& session);
void edit_endpoints(const Session& session, const std::function<void(std::vector<std::string>&)>& edit);
void forget_box(const Session& session, const BoxAddress& box);

}  // namespace tandem::cli
