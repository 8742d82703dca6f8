// Reads the arguments and runs the command that they name.
#pragma once

namespace tandem::cli {

// Returns the exit status: 2 if the arguments make no sense. A command that fails may throw.
int run_command_line(int argc, char** argv);

}  // namespace tandem::cli
