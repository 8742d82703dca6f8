// What backups and restores need for doing several things at once.
#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <future>
#include <memory>
#include <mutex>
#include <stdexcept>
#include <thread>
#include <vector>

#include "base/ids.hpp"

namespace tandem::cli {

// Calls `work` with each number below `count`, several at a time. After an exception it begins no more, and throws
// that.
inline void side_by_side(std::size_t count, const std::function<void(std::size_t)>& work, std::size_t at_once = 8) {
    std::atomic<std::size_t> next = 0;
    const auto work_off = [&] {
        try {
            for (std::size_t number = next++; number < count; number = next++) work(number);
        } catch (...) {
            next = count;
            throw;
        }
    };
    std::vector<std::future<void>> threads;
    while (threads.size() < std::min(at_once, count)) threads.push_back(std::async(std::launch::async, work_off));
    for (std::future<void>& thread : threads) thread.get();
}

// For a job whose steps do not depend on each other, so that one which fails for ever must not hold up the rest.
// For any thread.
class Failures {
public:
    void note_from(const std::function<void()>& step) {
        try {
            step();
        } catch (const std::runtime_error&) {
            const std::lock_guard lock(mutex_);
            if (!first_) first_ = std::current_exception();
        }
    }

    void throw_first() const {
        if (first_) std::rethrow_exception(first_);
    }

private:
    std::mutex mutex_;
    std::exception_ptr first_;
};

// Calls `work`, which must not throw, after each `pause`, until this is destroyed.
class Repeater {
public:
    Repeater(Duration pause, std::function<void()> work)
        : thread_([pause, work = std::move(work)](const std::stop_token& stop) {
              std::mutex mutex;
              std::condition_variable_any never;
              std::unique_lock lock(mutex);
              while (!never.wait_for(lock, stop, pause, [&] { return stop.stop_requested(); })) work();
          }) {}

private:
    std::jthread thread_;
};

// Lends each thread a connection of its own, and keeps it for the next.
template <class Connection>
class ConnectionPool {
public:
    explicit ConnectionPool(std::function<std::shared_ptr<Connection>()> make) : make_(std::move(make)) {}

    [[nodiscard]] std::shared_ptr<Connection> borrow() {
        const std::lock_guard lock(mutex_);
        if (idle_.empty()) idle_.push_back(make_());
        const std::shared_ptr<Connection> lent = std::move(idle_.back());
        idle_.pop_back();
        return {lent.get(), [this, lent](Connection* /*same*/) {
                    const std::lock_guard again(mutex_);
                    idle_.push_back(lent);
                }};
    }

private:
    std::function<std::shared_ptr<Connection>()> make_;
    std::mutex mutex_;
    std::vector<std::shared_ptr<Connection>> idle_;
};

}  // namespace tandem::cli
