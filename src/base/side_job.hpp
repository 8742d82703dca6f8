// Work that a busy thread offers to another, and does itself if that has not begun it by the time it is needed. So a
// helper that has no core delays nothing, unless it loses its core in the middle of the job.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <utility>

namespace tandem {

class SideJob {
public:
    explicit SideJob(std::function<void()> work) : work_(std::move(work)) {}

    // From any thread. It does nothing if the work has begun elsewhere.
    void run() noexcept {
        State expected = State::offered;
        if (!state_.compare_exchange_strong(expected, State::running)) return;
        work_();
        state_ = State::done;
        state_.notify_all();
    }
    // Afterwards the work is done, and no thread touches what it refers to.
    void finish() noexcept {
        run();
        state_.wait(State::running);
    }

private:
    enum class State : std::uint32_t { offered, running, done };  // NOLINT(performance-enum-size): as a futex is.

    std::function<void()> work_;
    std::atomic<State> state_ = State::offered;
};

}  // namespace tandem
