#include "base/os/worker.hpp"

#include <pthread.h>

namespace tandem::os {

Worker::Worker(const char* name, OnFailure on_failure)
    : thread_([this, on_failure = std::move(on_failure)](const std::stop_token& stop) {
          try {
              run(stop);
          } catch (const std::exception&) {
              on_failure(std::current_exception());
          }
      }) {
    ::pthread_setname_np(thread_.native_handle(), name);
}

void Worker::post(std::function<void()> job) {
    post_after({}, std::move(job));
}

void Worker::post_after(std::chrono::microseconds delay, std::function<void()> job) {
    const std::lock_guard lock(mutex_);
    jobs_.emplace(Clock::now() + delay, std::move(job));
    posted_.notify_one();
}

void Worker::run(const std::stop_token& stop) {
    for (;;) {
        std::unique_lock lock(mutex_);
        posted_.wait(lock, stop, [&] { return !jobs_.empty(); });
        if (stop.stop_requested()) return;
        if (const Clock::time_point due = jobs_.begin()->first; due > Clock::now()) {
            posted_.wait_until(lock, stop, due, [&] { return jobs_.begin()->first < due; });
            continue;
        }
        const auto job = jobs_.extract(jobs_.begin());
        lock.unlock();
        job.mapped()();
    }
}

}  // namespace tandem::os
