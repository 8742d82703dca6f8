// Cells emit, so their records are never folded. A dial is small, silent and mostly quiet, so its record is, unless its
// copy is short of memory. All that a fold holds goes into a dial's state or its digest, by which copies are compared.
#pragma once

#include <tandem/tandem.hpp>

#include "tools/sim/cluster.hpp"

namespace tandem::sim {

void define_dials(Types& types);

// A client that sends pulses to dials, and checks that each is counted once.
class Dials {
public:
    // Begins at once.
    explicit Dials(Cluster& cluster);

    // Runs until every pulse has been answered.
    void finish();

private:
    void pulse();

    Cluster& cluster_;
    Client& client_;
    std::map<std::string, std::uint64_t> pulses_;
    bool running_ = true;
};

}  // namespace tandem::sim
