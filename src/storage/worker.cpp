#include "storage/worker.hpp"

#include <pthread.h>

namespace tandem::storage {

void Completions::post(Completion completion) {
    const std::lock_guard lock(mutex_);
    posted_.push_back(std::move(completion));
    doorbell_.ring();
}

std::vector<Completions::Completion> Completions::take() {
    doorbell_.silence();
    const std::lock_guard lock(mutex_);
    return std::exchange(posted_, {});
}

Worker::Worker(const char* name, Completions& completions)
    : thread_([this, &completions](const std::stop_token& stop) {
          try {
              run(stop);
          } catch (const std::exception&) {
              completions.post([error = std::current_exception()](StoreListener&) { std::rethrow_exception(error); });
          }
      }) {
    ::pthread_setname_np(thread_.native_handle(), name);
}

void Worker::post(std::function<void()> job) {
    const std::lock_guard lock(mutex_);
    jobs_.push_back(std::move(job));
    posted_.notify_one();
}

void Worker::run(const std::stop_token& stop) {
    for (;;) {
        std::unique_lock lock(mutex_);
        posted_.wait(lock, stop, [&] { return !jobs_.empty(); });
        if (stop.stop_requested()) return;
        const auto job = std::move(jobs_.front());
        jobs_.pop_front();
        lock.unlock();
        job();
    }
}

}  // namespace tandem::storage
