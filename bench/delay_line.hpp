// A network device that hands every packet back to the kernel after a fixed delay, in order. It is a TUN device with a
// thread behind it, because many kernels of virtual machines are built without `netem`.
#pragma once

#include <string>
#include <thread>

#include "base/ids.hpp"
#include "base/os/file.hpp"

namespace tandem::bench {

class DelayLine {
public:
    // Makes the device in the calling thread's network namespace. It is down, and no route leads to it yet.
    DelayLine(const std::string& device, Duration delay);

private:
    void run(const std::stop_token& stop) const;

    os::File device_;
    Duration delay_;
    std::jthread thread_;
};

}  // namespace tandem::bench
