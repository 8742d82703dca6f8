// Adds a TypeScript program to the description of a module, which may have C++ types already.
#pragma once

#include "script/program.hpp"

namespace tandem::script {

// A function of abi::Module::message_upgrades that the program must supply.
struct Conversion {
    enum class Job : std::uint8_t { upgrade, reload, vet };
    Job job = Job::upgrade;
    std::uint32_t subject = 0;  // The hook's place in the plan, or else a type.
};

// The module's lists keep their order, and the program's entries follow. A message that both languages have becomes
// one. Sets the program's fingerprints. Throws std::runtime_error if the languages disagree about a message.
std::vector<Conversion> add_to_description(Program& program, description::Module& module);

}  // namespace tandem::script
