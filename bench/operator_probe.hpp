// An operator who asks the substations in turn for their books, on a connection and a thread of its own. The load's
// commands share the readings' connections, so past capacity they wait in the generator and say nothing of the cluster.
#pragma once

#include <future>
#include <tandem/client.hpp>
#include <thread>

#include "bench/options.hpp"
#include "bench/timeline.hpp"

namespace tandem::bench {

class OperatorProbe {
public:
    OperatorProbe(const Options& options, const Access& access);

    // Awaits the last replies, and returns how long each took from when it was due. Throws if one was wrong or missing.
    Histogram finish();

private:
    std::future<Histogram> waits_;
    std::jthread thread_;
};

}  // namespace tandem::bench
