// Finds the places that the product's sources mark for the simulator.
#pragma once

#include <set>
#include <string>

namespace tandem::sim {

// Every NAME for which the sources say `macro("NAME")`.
std::set<std::string> names_marked(std::string_view macro);

}  // namespace tandem::sim
