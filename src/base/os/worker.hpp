// A thread that runs slow jobs in the order in which they were posted.
#pragma once

#include <condition_variable>
#include <deque>
#include <exception>
#include <functional>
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

private:
    void run(const std::stop_token& stop);

    std::mutex mutex_;
    std::condition_variable_any posted_;
    std::deque<std::function<void()>> jobs_;
    std::jthread thread_;
};

}  // namespace tandem::os
