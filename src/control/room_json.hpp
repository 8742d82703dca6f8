// A box's room, as the JSON of docs/work.md.
#pragma once

#include <boost/json/object.hpp>
#include <span>

#include "cluster/room.hpp"

namespace tandem {

// That of the lane which is worst off.
boost::json::object room_json(std::span<const Room> lanes);
boost::json::object moves_json(std::span<const Moves> lanes);

}  // namespace tandem
