// A thread that runs slow jobs in the order in which they were posted, and the way back to the lane's thread.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "os/mailbox.hpp"
#include "protocol/store.hpp"

namespace tandem::storage {

class Completions {
public:
    using Completion = std::function<void(StoreListener&)>;

    [[nodiscard]] const os::Doorbell& doorbell() const { return doorbell_; }
    // From any thread.
    void post(Completion completion);
    std::vector<Completion> take();

private:
    os::Doorbell doorbell_;
    std::mutex mutex_;
    std::vector<Completion> posted_;
};

class Worker {
public:
    // A job that throws ends the worker, and posts a completion that throws the same.
    Worker(const char* name, Completions& completions);
    // From any thread. Destroying the worker finishes the running job and discards the rest.
    void post(std::function<void()> job);

private:
    void run(const std::stop_token& stop);

    std::mutex mutex_;
    std::condition_variable_any posted_;
    std::deque<std::function<void()>> jobs_;
    std::jthread thread_;
};

}  // namespace tandem::storage
