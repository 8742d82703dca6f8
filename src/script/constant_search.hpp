// Finds and names every object that a program has made as it loaded, and that its handlers can reach.
#pragma once

#include <functional>
#include <vector>

#include "script/engine.hpp"

namespace tandem::script {

struct NamedConstant {
    std::string name;
    Value object = undefined;
    bool is_in_package = false;  // Only a package's own code leads to it.
};

using IsOfPackage = std::function<bool(std::uint32_t line)>;  // Of the bundle.

// Each is named by the shortest way to it, such as "tariffs.night". `variables` has the name and then the value of each
// variable at the top of the program's files, and `roots` the classes and hooks that the host calls.
//
// What the variables hold as data comes first, since stored notes have those names. The rest, as in a namespace, a
// closure or a package, is named after the variable by which some function has it.
std::vector<NamedConstant> find_constants(const Engine& engine, Value variables, Value roots,
                                          const IsOfPackage& is_of_package);

}  // namespace tandem::script
