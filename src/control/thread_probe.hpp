// Lets one thread see whether another is at work, without its help and without waiting for it.
#pragma once

#include "base/os/file.hpp"

namespace tandem {

class ThreadProbe {
public:
    // Of the calling thread.
    ThreadProbe();

    // Whether it is on a processor or waits only for one. False if it sleeps, is blocked or has ended.
    [[nodiscard]] bool is_running() const;

private:
    os::File stat_;
};

}  // namespace tandem
