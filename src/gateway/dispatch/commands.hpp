// Gives every shard a command that must never take effect after a later one, however long a copy of it is on its way.
// Each shard is first asked for a fence, and then, if the command is still wanted, given the command under that fence.
#pragma once

#include "base/wanted.hpp"
#include "gateway/dispatch/calls.hpp"

namespace tandem::gateway {

struct Command {
    request::Any request;
    wire::Fixed64 subject{};  // As in request::Fenced.
    IsWanted is_wanted;
};

// As `ask_shards`. A shard also counts as silent if the command stopped being wanted before that shard was given it.
void command_shards(Calls& calls, Command command, std::function<void(ShardId, const answer::Any&)> on_answer,
                    std::function<void(std::vector<ShardId> silent)> on_done);

}  // namespace tandem::gateway
