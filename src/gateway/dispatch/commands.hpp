// Gives shards a command that must never take effect after a later one, however long a copy of it is on its way.
// Each shard is first asked for a fence. Together the fences are the version to which the client must consent, and each
// shard is then given the command under its fence.
#pragma once

#include "base/wanted.hpp"
#include "gateway/dispatch/calls.hpp"

namespace tandem::gateway {

struct Command {
    request::Any request;
    wire::Fixed64 subject{};  // As in request::Fenced.
    Consent consent;
    std::string owner_of;                                 // If this names a process, only its shard gets the command.
    std::function<void(ShardId, const Fence&)> on_given;  // May be empty.
    std::function<bool()> is_outdated;  // May be empty. If it says so, no further shard is given the command.
    // The others get it only after shard 0, and not if that refuses. Racing commands could else each win on some
    // shards.
    bool shard_0_decides = false;
    bool needs_shard_0 = false;  // Nor do they get it if shard 0 is silent.
};

using OnShardsAnswer = std::function<void(ShardId, const answer::Any&)>;
using OnShardsDone = std::function<void(std::vector<ShardId> silent)>;

// As `ask_shards`. A shard also counts as silent if it was not given the command for want of consent.
void command_shards(Calls& calls, Command command, OnShardsAnswer on_answer, OnShardsDone on_done);

// The same for a command that acts on the guard's process, which is its subject.
void command_process(Calls& calls, request::Guarded guard, Command command, OnShardsAnswer on_answer,
                     OnShardsDone on_done);

std::string encode_request(const request::Any& request);

}  // namespace tandem::gateway
