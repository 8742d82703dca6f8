// A shard's shared tables (journal/shared-tables.md). Shard 0 leads one change at a time, through its log, so a change
// that has begun ends whatever dies:
//
//   spread   It sends the value to every shard, which keeps it aside. A roll call shows that all have it.
//   switch   It switches. A shard that switches first tells every other, and one that is told switches at once. So a
//            letter from the new table never reaches the old. Another roll call shows that all have switched.
#pragma once

#include <map>
#include <optional>

#include "protocol/cut_items.hpp"
#include "runtime/all/table_values.hpp"
#include "runtime/deploy/deploys.hpp"
#include "runtime/state/letters.hpp"

namespace tandem::runtime {

struct ShardState;
struct Subscriber;
struct Turn;
struct Workspace;

// A shard has one from the first table that it hears of.
struct Tables {
    struct Table {
        std::uint64_t version = 0;
        std::shared_ptr<const TableValue> value;

        // Shard 0 keeps such a table for its version alone, so that no version comes twice.
        [[nodiscard]] bool is_dropped() const { return value->message.empty(); }
    };
    struct Coming {
        std::uint64_t change = 0;
        std::string name;
        Table table;
    };
    struct Change {
        enum class Phase : std::uint8_t { spreading, spread, switching };

        std::uint64_t id = 0;
        std::string name;
        std::uint64_t version = 0;
        std::string message;
        Phase phase = Phase::spreading;
        std::uint64_t next_point = 0;  // The value has been sent to those below.
    };

    std::map<std::string, Table, std::less<>> current;
    std::optional<Coming> coming;
    std::optional<Change> change;  // Only in shard 0.
};

// Within a handler's step. Sets `object` to the running module's table of that type.
[[nodiscard]] schema::Problem find_table(Turn& turn, std::uint32_t fingerprint, const void*& object);

void serve_table(Turn& turn, Subscriber client, const request::ReadTable& read);
void serve_table(Turn& turn, Subscriber client, const request::SetTable& set);
void serve_table(Turn& turn, Subscriber client, const request::SetTableOnce& once);
void serve_table(Turn& turn, Subscriber client, const request::KeepTables& keep);
[[nodiscard]] answer::TableList list_tables(const ShardState& shard, const request::ListTables& list);
[[nodiscard]] bool is_changing_a_table(const ShardState& shard);
[[nodiscard]] bool is_spreading_a_table(const ShardState& shard);
[[nodiscard]] bool awaits_roll_call_for_table(const ShardState& shard);
// For a Tick.
void spread_table(Turn& turn);
// After a roll call.
void advance_table_change(Turn& turn);
void on_table(Turn& turn, const letter::Table& letter);
void on_table_switch(Turn& turn, const letter::TableSwitch& letter);

// Whether a deploy of that module can keep every table.
[[nodiscard]] schema::Problem check_tables(Turn& turn, const Program& program, const AllowedLoss& loss);
// Once the shard has switched to another module.
void upgrade_tables(Turn& turn);

// Equal on shards that have the same versions.
[[nodiscard]] wire::Fixed64 checksum_of_tables(const ShardState& shard);
void put_table_items(const ShardState& shard, Buffer& out);
void load_table(ShardState& shard, const item::SharedTable& saved, Workspace& workspace);
void save_shared_tables(const ShardState& shard, Buffer& out);
void load_shared_tables(ShardState& shard, wire::Reader& in, Workspace& workspace);

}  // namespace tandem::runtime
