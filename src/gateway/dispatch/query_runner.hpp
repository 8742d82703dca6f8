// One attempt at a query: takes a cut, fetches every shard's part and merges them. It outlasts a change of primary,
// unless that comes between two pages of a part or the new one was loaded after the cut. Whoever asked then begins
// another. Does no I/O.
#pragma once

#include "base/wanted.hpp"
#include "gateway/dispatch/dispatcher.hpp"
#include "query/answer.hpp"

namespace tandem::gateway {

struct QueryAttempt {
    CutId cut{};  // It must be random.
    std::shared_ptr<query::Answer> answer;
    // Runs `work` on any thread, after all that it was given earlier, and then `then` on this one.
    std::function<void(std::function<void()> work, std::function<void()> then)> aside;
    IsWanted is_wanted = always_wanted;  // Called on this thread only.
    // With no failure, the answer is finished.
    std::function<void(const std::optional<query::Failure>&)> done;
};

void attempt_query(Dispatcher& dispatcher, QueryAttempt attempt);

}  // namespace tandem::gateway
