// The layout of every frame that boxes or clients exchange or store, and of the map.
#pragma once

#include <string>

namespace tandem::recorded {

// A line for each: its family, its tag, its type's name and its shape, between tabs. In a shape, v is a varint, f eight
// bytes, t a text, [...] a list, ?(...) an optional value and +(...) a tail.
std::string list_frame_shapes();

}  // namespace tandem::recorded
