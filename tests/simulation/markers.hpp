// Finds the places that the sources mark for the simulator.
#pragma once

#include <set>
#include <string>

namespace tandem::sim {

// Every NAME for which a file under `folder` of the repository says `opening"NAME"`.
std::set<std::string> names_marked(std::string_view opening, std::string_view folder = "src");

}  // namespace tandem::sim
