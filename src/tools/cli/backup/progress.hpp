// A progress bar on standard error, if that is a terminal. It is wiped when it is destroyed. For any thread.
#pragma once

#include <mutex>
#include <string>

#include "base/ids.hpp"

namespace tandem::cli {

class Progress {
public:
    Progress(std::string task, std::uint64_t total);
    Progress(const Progress&) = delete;
    Progress& operator=(const Progress&) = delete;
    ~Progress();

    static bool is_shown();
    void advance(std::uint64_t by);

private:
    const std::string task_;
    const std::uint64_t total_;
    const Instant began_ = steady_now();
    std::mutex mutex_;
    std::uint64_t done_ = 0;
    Instant drawn_;
};

}  // namespace tandem::cli
