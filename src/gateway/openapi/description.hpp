// The HTTP interface in OpenAPI 3.1, from which tools make clients for languages that have no library.
#pragma once

#include <boost/json/object.hpp>

#include "module/schema/schema.hpp"

namespace tandem::gateway {

// The text of routes.json. It has what only a person can say of each route, and the table of routes has the rest.
extern const std::string_view openapi_routes;

// With a module, each of its inputs, states and tables also has an operation of its own, with exact types.
boost::json::object describe_in_openapi(const schema::Schema* module);

}  // namespace tandem::gateway
