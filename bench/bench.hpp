// `tandem bench`: drives a cluster through the public client interfaces, injects faults, checks every answer from what
// the clients sent and received, and prints the figures. A run with a wrong answer has none.
#pragma once

namespace tandem::bench {

// argv[0] is the command's name. Returns the exit status.
int run(int argc, char** argv);

}  // namespace tandem::bench
