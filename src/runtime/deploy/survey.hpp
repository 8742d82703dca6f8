// A deploy's check, a slice for each request. A gateway has each shard make two passes. The first binds nothing, so it
// may be slow. The second binds the shard from its beginning (coming.hpp), and tries again every process that has
// changed since the first began. So no change escapes the check, and no process waits for the slow pass.
#pragma once

#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

enum class CheckFor : bool { answer, deploy };

struct CheckOutcome {
    schema::Problem problem;
    bool is_unfinished = false;
};

[[nodiscard]] CheckOutcome check_deploy(Turn& turn, Subscriber client, const request::Check& check, CheckFor purpose);

// The map may have granted the deploy late, when states were free to change again.
[[nodiscard]] CheckOutcome check_again_if_lapsed(Turn& turn, Subscriber client, const request::PrepareIfFit& order);

}  // namespace tandem::runtime
