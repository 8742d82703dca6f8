// A gateway runs only so many queries at once. Further ones wait here, in the order in which they came.
#pragma once

#include <deque>
#include <functional>

#include "query/failure.hpp"

namespace tandem::gateway {

class QueryLine {
public:
    [[nodiscard]] bool is_full() const { return waiting_.size() >= query::limits::waiting_in_gateway; }
    [[nodiscard]] const query::SharedBytes& held_bytes() const { return held_bytes_; }

    // `start` may be called before this returns. If it returns true, its query must `leave` later.
    void join(std::function<bool()> start) {
        waiting_.push_back(std::move(start));
        advance();
    }
    void leave() {
        --running_;
        advance();
    }

private:
    void advance() {
        while (running_ < query::limits::running_in_gateway && !waiting_.empty()) {
            const std::function<bool()> start = std::move(waiting_.front());
            waiting_.pop_front();
            running_ += start() ? 1 : 0;
        }
    }

    std::deque<std::function<bool()>> waiting_;
    std::size_t running_ = 0;
    query::SharedBytes held_bytes_ = std::make_shared<std::atomic<std::size_t>>();
};

}  // namespace tandem::gateway
