// Stands between a program and whoever reads its log, so that nobody who writes a line ever waits for that reader.
// While the reader is a megabyte behind, lines are dropped and counted, and a line says so when it has caught up.
#pragma once

#include <condition_variable>
#include <cstdint>
#include <mutex>
#include <string>
#include <thread>

#include "base/ids.hpp"
#include "base/os/fd.hpp"

namespace tandem::os {

// The relay's threads last as long as the process, so a relay must never be destroyed.
class LogRelay {
public:
    // From now on, whatever this process or a child writes to `descriptor` passes through the relay.
    explicit LogRelay(int descriptor);

    // Takes whole lines from this process, without the system call.
    void add(std::string_view lines);
    // Waits until all that was added is written, or the limit has passed. For a program that is about to end.
    void drain(Duration limit);

private:
    void collect();
    void pass_on();

    Fd source_;
    Fd destination_;
    std::mutex mutex_;
    std::condition_variable changed_;
    std::string queued_;
    bool writing_ = false;
    std::uint64_t unreported_drops_ = 0;
};

// By every relay of this process.
std::uint64_t log_lines_dropped();

}  // namespace tandem::os
