// What a node's shards share. Nothing in it lets one event affect another.
#pragma once

#include <map>

#include "runtime/all/table_values.hpp"
#include "runtime/execute/observer.hpp"
#include "runtime/execute/reply_routes.hpp"
#include "runtime/execute/transcriber.hpp"
#include "runtime/execute/worklist.hpp"
#include "runtime/flow/loops.hpp"
#include "runtime/flow/scheduler.hpp"
#include "runtime/protocol_10/rules.hpp"
#include "runtime/serve/held_state.hpp"
#include "runtime/serve/producer_listing.hpp"

namespace tandem::runtime {

struct Half;

// What the envelope of the message that is being handled said.
struct Occasion {
    std::uint64_t question = 0;  // A reply goes to this ask of the sender's.
    std::uint64_t answered = 0;  // This ask of the process's own ends once the handler has returned.
    std::optional<abi::Ending> ending;
};

struct Workspace {
    explicit Workspace(const NodeOptions& options)
        : first_layout(options.shard_count),
          chores{activity, options.distrusted},
          handler_time(options.handler_time),
          transcriber(handler_time),
          scheduler{options.clock},
          first_module(options.first_module),
          programs(options.modules, chores),
          table_values(options.seal),
          spill(options.spill),
          records(options.cold),
          old{protocol_10::Stopwatch(options.clock)} {
        activity.unspilled_bytes = &spill.unwritten_bytes();
        checks_indexes = options.checks_indexes;
        most_key_bytes = options.splits.most_key_bytes();
    }

    Layout first_layout;
    Observer* observer = nullptr;
    const Occasion* occasion = nullptr;  // Null for a plain message.
    Activity activity;
    Chores chores;
    Worklist worklist;
    HandlerTime handler_time;
    Transcriber transcriber;
    Scheduler scheduler;
    Buffer events;                 // Of the running entry, if they came compressed.
    Buffer encoded;                // An answer on its way out.
    Buffer reply;                  // The running handler's, to a client.
    Buffer error;                  // The running handler's exception.
    Buffer letter;                 // The local letter being delivered, which its handler's sends must not move.
    Buffer due_names;              // Of the processes whose timers the running Tick fires.
    Buffer converted;              // A message of another version.
    Buffer state;                  // A state being audited, or saved in case its handler throws.
    std::string refusal;           // Why the running handler's latest call was turned down.
    std::string notice;            // On its way to a client.
    std::size_t leaked_bytes = 0;  // By crashes that were undone, as their saved states measure it.
    bool has_freed_much = false;
    bool checks_indexes = false;
    std::uint64_t most_key_bytes = 0;
    ModuleHash first_module;
    Programs programs;
    TableValues table_values;  // After the modules that destroy them.
    Spill spill;
    RecordStore records;
    std::shared_ptr<std::atomic<std::size_t>> query_bytes = std::make_shared<std::atomic<std::size_t>>();
    HeldState held_state;
    ProducerListings producer_listings;
    Loops loops;
    ReplyRoutes reply_routes;
    protocol_10::Timing old;
    std::map<ShardId, std::shared_ptr<Half>> bequeathed;  // By child, until that runs its event::Inherit.
};

}  // namespace tandem::runtime
