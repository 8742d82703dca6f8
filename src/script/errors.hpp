// Words for what has stopped a script, with the files and lines of its TypeScript.
#pragma once

#include "script/program.hpp"

namespace tandem::script {

// Takes the exception that the engine holds. `place` is used if it has no line of the program's own.
std::string explain_exception(const Program& program, const Engine& engine, std::string_view place);
// The calls that were under way are still in the engine's memory.
std::string explain_change(const Program& program, const Engine& engine, Watch::Way way, std::string_view place);
std::string explain_trap(const Program& program, const Engine& engine, const Trap& trap, std::string_view place);

std::string name_of(const Engine& engine, EngineName variable);

}  // namespace tandem::script
