// A layout as it crosses HTTP: beside the number of shards, a member "splits" of the form [{"parent":3,"at":123}].
#pragma once

#include <boost/json/value.hpp>

#include "base/layout.hpp"

namespace tandem::rest {

boost::json::array splits_json(const Layout& layout);
// Throws if the splits are malformed.
Layout layout_from(std::size_t shards, const boost::json::value& splits);

}  // namespace tandem::rest
