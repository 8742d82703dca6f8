// A thread that runs slow jobs in the order in which they were posted.
#pragma once

#include <chrono>
#include <condition_variable>
#include <exception>
#include <functional>
#include <map>
#include <mutex>
#include <thread>

namespace tandem::os {

class Worker {
public:
    using OnFailure = std::function<void(std::exception_ptr)>;

    // A job that throws ends the worker, which then calls `on_failure` on its own thread.
    explicit Worker(const char* name, OnFailure on_failure = std::rethrow_exception);
    // From any thread. Destroying the worker finishes the running job and discards the rest.
    void post(std::function<void()> job);
    // The job is posted when that time has passed. Others run meanwhile.
    void post_after(std::chrono::microseconds delay, std::function<void()> job);

private:
    using Clock = std::chrono::steady_clock;

    void run(const std::stop_token& stop);

    std::mutex mutex_;
    std::condition_variable_any posted_;
    std::multimap<Clock::time_point, std::function<void()>> jobs_;  // By the time at which they are due.
    std::jthread thread_;
};

}  // namespace tandem::os
