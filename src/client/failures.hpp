// The failures that no call is waiting for: those of inputs without a callback, of readers and of acknowledgements, and
// what callbacks throw. Each is kept until it has been thrown to the program, so none hides another.
#pragma once

#include <deque>
#include <exception>
#include <utility>

namespace tandem::client {

class Failures {
public:
    void keep_any_from(const auto& work) {
        try {
            work();
        } catch (...) {
            kept_.push_back(std::current_exception());
        }
    }

    [[nodiscard]] bool empty() const { return kept_.empty(); }

    // Returns if there is none.
    void throw_oldest() {
        if (kept_.empty()) return;
        const std::exception_ptr oldest = std::move(kept_.front());
        kept_.pop_front();
        std::rethrow_exception(oldest);
    }

private:
    std::deque<std::exception_ptr> kept_;  // Bounded, because no wait begins until it is empty.
};

}  // namespace tandem::client
