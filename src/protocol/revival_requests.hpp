// What brings forward a shard that a recovery has set back. These belong to the families in
// requests.hpp.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "protocol/erasure.hpp"

namespace tandem {

struct TableSummary {
    std::string name;
    std::uint64_t version = 0;
    wire::Fixed64 checksum{};  // Of the value. A table that is dropped and set again repeats its versions.
    friend bool operator==(const TableSummary&, const TableSummary&) = default;
};

// The value of a change that is under way.
struct ComingTable {
    std::uint64_t change = 0;
    std::string name;
    std::uint64_t version = 0;
    std::string message;
};

namespace request {

// A shard that is set back takes no other request, and no other shard takes this one. The primary logs the command.
struct Revive {
    std::uint64_t since = 0;  // As the map has it for that shard.
    ByteView command;         // A frame of this family.
};

// Answered by TableList.
struct ListTables {
    bool with_coming_value = false;
};

// Deletes every other table, and replaces the change that is under way. Answered by Done.
struct KeepTables {
    std::vector<TableSummary> tables;
    std::optional<ComingTable> coming;
    bool has_switched = false;  // Some shard has the coming value as its current one.
};

// Carries out those that the shard's log has lost. Answered by Erased; by Busy while it holds a child's seed.
struct RepeatErasures {
    std::vector<ErasedProcess> processes;
};

// The same from the ledger, in as many of these as it takes before the RepeatErasures. It also puts their remains back.
// Answered by Done or Busy.
struct RepeatEarlierErasures {
    std::vector<LedgerEntry> entries;
};

// These two are from `since::revived_refusals` on.
// Answered by Backlogs, of which only the specs count.
struct ListRefusalQueues {};

// Gives the shard as many restores as this stamp counts, and puts all that it keeps from now on beyond it. Answered by
// a Backlog whose `latest` is the shard's highest stamp, so with zero it only asks.
struct RaiseStamps {
    std::uint64_t to = 0;
};

// After an erasure. Answered by Remains.
struct ReadRemains {
    ByteView name;
    wire::Fixed64 once{};  // The erasure's.
};

// These two are from `since::guarded_erasures` on.
// Answered by Erased, with the log's end; by Busy during a split, and while the primary lacks an announcement of a
// guarded name that the gateway has. So no later entry has a body that a gateway sent unguarded.
struct FindLogEnd {};

// For every shard, once it has its whole part of a backup. Carries out those of the erasures that the backup lacks.
// Answered by ErasedInRestore or Refused.
struct EraseInRestore {
    wire::Fixed64 backup{};
    std::vector<LedgerEntry> entries;
    bool lists_names = false;  // For a backup that has no ledger.
};

}  // namespace request

namespace answer {

struct ErasedInRestore {
    std::uint64_t running = 0;  // So many of the processes were.
    // The hashes of the names that the backup itself shows to have been erased, if the request asked for them.
    std::vector<wire::Fixed64> names;
};

struct TableList {
    wire::Fixed64 module{};  // Whose types the values have.
    std::vector<TableSummary> tables;
    std::optional<ComingTable> coming;
};

}  // namespace answer
}  // namespace tandem
