// The hidden command `tandem node --shards N --modules DIR --first-module HASH`, which a host runs for each of its
// nodes. It joins a NodeCore to the pipe that it inherits, and ends when the host closes that.
#pragma once

namespace tandem {

// `argv[0]` is the command's name. Returns the exit status.
int run_node(int argc, char** argv);

}  // namespace tandem
