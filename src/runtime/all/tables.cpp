#include "runtime/all/tables.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "runtime/deploy/deploy.hpp"
#include "runtime/deploy/versions.hpp"
#include "runtime/execute/step.hpp"

namespace tandem::runtime {
namespace {

using Phase = Tables::Change::Phase;

struct Saved {
    std::vector<item::SharedTable> current;
    std::uint64_t coming_change = 0;
    std::optional<item::SharedTable> coming;
    std::optional<Tables::Change> change;
};

item::SharedTable item_of(ByteView name, const Tables::Table& table) {
    return {name, table.version, table.value->message};
}

TableSummary summary_of_table(const std::string& name, const Tables::Table& table) {
    return {name, table.version, wire::Fixed64{hash64(table.value->message)}};
}

// Null unless the module has this table, with exactly the message's type.
const ProcessType* type_reading(const Program* program, ByteView name, ByteView message) {
    const ProcessType* const type = program == nullptr ? nullptr : program->table_named(name);
    return type != nullptr && !message.empty() && type->find_accepted(message) != nullptr ? type : nullptr;
}

Tables::Table table_of(const ShardState& shard, const item::SharedTable& saved, Workspace& workspace) {
    return {saved.version,
            workspace.table_values.share(type_reading(shard.program, saved.name, saved.message), saved.message)};
}

const Tables::Table* find_current(const ShardState& shard, ByteView name) {
    if (!shard.tables) return nullptr;
    const auto found = shard.tables->current.find(name);
    return found == shard.tables->current.end() ? nullptr : &found->second;
}

// Into the workspace.
schema::Problem transcode(Turn& turn, const item::SharedTable& table, const Program& program, const AllowedLoss& loss) {
    Buffer& converted = turn.workspace.converted;
    converted.clear();
    const schema::Table* const wanted = program.schema().find_table(table.name);
    if (wanted == nullptr) return "it has no table of that name";
    const std::uint32_t fingerprint = schema::fingerprint_in(table.message);
    if (fingerprint == wanted->value.fingerprint) {
        converted.append(table.message);
        return std::nullopt;
    }
    const Program* const from = program_knowing(turn.shard, turn.workspace.programs, fingerprint);
    if (from == nullptr) return "no module that has run here has its type";
    converted.append({reinterpret_cast<const char*>(&wanted->value.fingerprint), schema::fingerprint_size});
    return schema::transcode(from->schema(), from->schema().find_message(fingerprint)->type,
                             table.message.substr(schema::fingerprint_size), program.schema(), wanted->value.type,
                             converted, loss.conversion());
}

// A step, since SavedAs::load is user code. With `rules`, it must also lose nothing that they do not allow.
schema::Problem check_loadable(Turn& turn, const ProcessType& type, ByteView message,
                               const std::optional<schema::Conversion>& rules) {
    if (const event::Park* const park = turn.take_park({type.name})) return park->reason;
    const RunningStep step(turn, type.name, "being loaded");
    const ByteView value = message.substr(schema::fingerprint_size);
    Instance loaded;
    loaded.keep({&type, value});
    if (loaded.load_kept()) return std::string(unloadable_value);
    if (!rules) return std::nullopt;
    const schema::TypeId described = type.program->schema().find_table(type.name)->value.type;
    return type.program->module().check_loaded(type.code, loaded.object(), described, value, *rules);
}

// Into the workspace, and only if the module can load the result.
schema::Problem convert(Turn& turn, const item::SharedTable& table, const Program& program, const AllowedLoss& loss) {
    if (schema::Problem problem = transcode(turn, table, program, loss)) return problem;
    return check_loadable(turn, *program.table_named(table.name), turn.workspace.converted.view(), std::nullopt);
}

// A value that was set before protocol 9 may repeat a key, and then loses that entry under the running module too.
schema::Problem check_entries(Turn& turn, const Tables::Table& table, const ProcessType& type, schema::Drops drops) {
    const schema::Conversion rules = rules_for_deploys(drops);
    schema::Problem cause = check_loadable(turn, type, turn.workspace.converted.view(), rules);
    const TableValue& value = *table.value;
    if (cause && value.type != nullptr && check_loadable(turn, *value.type, value.message, rules) == cause)
        return std::nullopt;
    return cause;
}

// In the running module's type. A value that cannot be converted is kept as it is, and handlers cannot read it.
Tables::Table upgraded(Turn& turn, item::SharedTable table) {
    const ShardState& shard = turn.shard;
    if (shard.program != nullptr && !convert(turn, table, *shard.program, shard.losses.running))
        table.message = turn.workspace.converted.view();
    return table_of(shard, table, turn.workspace);
}

void switch_to_coming(Turn& turn) {
    Tables& tables = *turn.shard.tables;
    Tables::Coming coming = *std::exchange(tables.coming, std::nullopt);
    tables.current[coming.name] = std::move(coming.table);
    turn.post(letter::TableSwitch{.points = letter::Points::of(all_points), .change = coming.change});
}

schema::Problem check_value(const ShardState& shard, const request::SetTable& set) {
    if (shard.id != 0) return "only shard 0 changes tables";
    if (type_reading(shard.program, set.name, set.message) == nullptr)
        return "the running module has no table of this name and type";
    if (set.message.size() > limits::message_bytes)
        return fmt::format("a table of {} bytes is over the limit of 1 MiB", set.message.size());
    std::size_t bytes = set.message.size();
    if (shard.tables) {
        for (const auto& [name, table] : shard.tables->current)
            bytes += name == set.name ? 0 : table.value->message.size();
    }
    if (bytes <= limits::table_bytes) return std::nullopt;
    return fmt::format("all tables together may have at most {} MiB", limits::table_bytes / limits::mib);
}

// A deploy cannot refuse once it has passed its check, so a value that it could not take waits to see whether it comes.
bool would_escape_check(Turn& turn, const request::SetTable& set) {
    const ShardState& shard = turn.shard;
    const auto refuses = [&](const auto& deploy) {
        const Program& next = turn.workspace.programs.get(deploy.module);
        if (convert(turn, {set.name, set.version, set.message}, next, {.drops = deploy.drops})) return true;
        return check_loadable(turn, *next.table_named(set.name), turn.workspace.converted.view(),
                              rules_for_deploys(deploy.drops))
            .has_value();
    };
    return std::ranges::any_of(shard.coming_deploys, refuses);
}

bool has_begun(const ShardState& shard, const request::SetTable& set) {
    if (is_changing_a_table(shard)) {
        const Tables::Change& change = *shard.tables->change;
        if (change.name == set.name && change.version == set.version) return change.message == set.message;
    }
    const Tables::Table* const table = find_current(shard, set.name);
    return table != nullptr && table->version == set.version && table->value->message == set.message;
}

}  // namespace

schema::Problem find_table(Turn& turn, std::uint32_t fingerprint, const void*& object) {
    const ProcessType* const type = turn.shard.program->table_of_type(fingerprint);
    if (type == nullptr) return "ctx.table() needs a type that TANDEM_MODULE gives to types.table()";
    const Tables::Table* const table = find_current(turn.shard, type->name);
    const TableValue& value =
        table == nullptr || table->is_dropped() ? turn.workspace.table_values.initial(*type) : *table->value;
    if (value.type != type) return fmt::format("the table {} was set for another module. Set it again", type->name);
    if (const schema::Problem problem = turn.workspace.table_values.decode(value, object))
        return fmt::format("the table {} cannot be loaded: {}", type->name, *problem);
    return std::nullopt;
}

void serve_table(Turn& turn, Subscriber client, const request::ReadTable& read) {
    if (read.awaits_change && is_changing_a_table(turn.shard)) return turn.answer(client, answer::Busy{});
    const Tables::Table* const table = find_current(turn.shard, read.name);
    if (table == nullptr) return turn.answer(client, answer::Table{});
    if (read.awaits_change) return turn.answer(client, answer::Table{table->version});
    if (turn.outputs != nullptr && turn.outputs->size() > limits::answer_bytes)
        return turn.answer(client, answer::Busy{});
    turn.answer(client, answer::Table{table->version, table->value->message});
}

void serve_table(Turn& turn, Subscriber client, const request::SetTable& set) {
    ShardState& shard = turn.shard;
    if (has_begun(shard, set)) return turn.answer(client, answer::Done{});
    if (shard.prepared != nullptr) return turn.answer(client, answer::Busy{});
    if (const schema::Problem problem = check_value(shard, set)) return turn.answer(client, answer::Refused{*problem});
    const Tables::Table* const table = find_current(shard, set.name);
    if (is_changing_a_table(shard) || set.version != (table == nullptr ? 0 : table->version) + 1)
        return turn.answer(client, answer::NotFound{});
    if (const schema::Problem problem =
            check_loadable(turn, *shard.program->table_named(set.name), set.message, rules_for_clients()))
        return turn.answer(client, answer::Refused{fmt::format("the table cannot be loaded: {}", *problem)});
    if (would_escape_check(turn, set)) return turn.answer(client, answer::Busy{});
    // Each change takes roll calls, so no two have the same id.
    const std::uint64_t id = ensure(shard.roll_call).logged.id + 1;
    ensure(shard.tables).change = {id, std::string(set.name), set.version, std::string(set.message)};
    turn.answer(client, answer::Done{});
}

void serve_table(Turn& turn, Subscriber client, const request::SetTableOnce& once) {
    constexpr std::size_t most_remembered = 256;
    std::vector<wire::Fixed64>& latest = turn.shard.table_changes;
    const wire::Fixed64 id{hash64(wire::encode(client.gateway), once.id)};
    if (std::ranges::count(latest, id) != 0) return turn.answer(client, answer::Done{});
    if (has_begun(turn.shard, once.set)) return turn.answer(client, answer::NotFound{});
    serve_table(turn, client, once.set);
    if (!has_begun(turn.shard, once.set)) return;
    if (latest.size() == most_remembered) latest.erase(latest.begin());
    latest.push_back(id);
}

void serve_table(Turn& turn, Subscriber client, const request::KeepTables& keep) {
    ShardState& shard = turn.shard;
    shard.was_set_back = true;
    auto& [current, coming, change] = ensure(shard.tables);
    std::erase_if(current, [&](const auto& named) {
        return std::ranges::count(keep.tables, summary_of_table(named.first, named.second)) == 0;
    });
    coming.reset();
    change.reset();
    if (const std::optional<ComingTable>& next = keep.coming) {
        coming = {next->change, next->name, upgraded(turn, {next->name, next->version, next->message})};
        if (keep.has_switched) switch_to_coming(turn);
        if (shard.id == 0) {  // It cannot tell how far the change had come, so it leads it again from the start.
            change = {next->change, next->name, next->version, next->message};
            ensure(shard.roll_call);
        }
    }
    turn.answer(client, answer::Done{});
}

answer::TableList list_tables(const ShardState& shard, const request::ListTables& list) {
    answer::TableList listed{.module = shard.program == nullptr ? ModuleHash{} : shard.program->hash()};
    if (!shard.tables) return listed;
    const auto& [current, coming, change] = *shard.tables;
    for (const auto& [name, table] : current) listed.tables.push_back(summary_of_table(name, table));
    if (change) {
        listed.coming = {change->id, change->name, change->version, change->message};
    } else if (coming) {
        listed.coming = {coming->change, coming->name, coming->table.version, coming->table.value->message};
    }
    if (listed.coming && !list.with_coming_value) listed.coming->message.clear();
    return listed;
}

bool is_changing_a_table(const ShardState& shard) {
    return shard.tables && shard.tables->change;
}

bool is_spreading_a_table(const ShardState& shard) {
    return is_changing_a_table(shard) && shard.tables->change->phase == Phase::spreading;
}

bool awaits_roll_call_for_table(const ShardState& shard) {
    return is_changing_a_table(shard) && !is_spreading_a_table(shard);
}

void spread_table(Turn& turn) {
    if (!is_spreading_a_table(turn.shard)) return;
    Tables::Change& change = *turn.shard.tables->change;
    const Layout& layout = turn.layout();
    for (std::size_t sent = 0; sent < limits::send_bytes_per_entry && change.next_point < all_points.to;) {
        const Range range{change.next_point,
                          layout.range_of(layout.shard_at(static_cast<Point>(change.next_point))).to};
        turn.post(letter::Table{.points = letter::Points::of(range),
                                .change = change.id,
                                .name = change.name,
                                .version = change.version,
                                .message = change.message});
        change.next_point = range.to;
        sent += change.message.size();
    }
    if (change.next_point < all_points.to) return;
    change.phase = Phase::spread;
    begin_roll_call(turn);
}

void advance_table_change(Turn& turn) {
    if (!awaits_roll_call_for_table(turn.shard)) return;
    std::optional<Tables::Change>& change = turn.shard.tables->change;
    if (change->phase == Phase::switching) return change.reset();
    change->phase = Phase::switching;
    on_table_switch(turn, {.change = change->id});
    begin_roll_call(turn);
}

void on_table(Turn& turn, const letter::Table& letter) {
    ShardState& shard = turn.shard;
    // Shard 0 has then switched, since no deploy passes its check while a table changes.
    if (type_reading(shard.program, letter.name, letter.message) == nullptr &&
        type_reading(shard.prepared, letter.name, letter.message) != nullptr) {
        switch_to_prepared(turn);
    }
    // If shard 0 was set back as well, it sends again what it sent long ago.
    const Tables::Table* const own = find_current(shard, letter.name);
    if (shard.was_set_back && own != nullptr && own->version >= letter.version) return;
    ensure(shard.tables).coming = {letter.change, std::string(letter.name),
                                   upgraded(turn, {letter.name, letter.version, letter.message})};
}

void on_table_switch(Turn& turn, const letter::TableSwitch& letter) {
    const Tables* const tables = turn.shard.tables.get();
    if (tables != nullptr && tables->coming && tables->coming->change == letter.change) switch_to_coming(turn);
}

schema::Problem check_tables(Turn& turn, const Program& program, const AllowedLoss& loss) {
    if (!turn.shard.tables) return std::nullopt;
    for (const auto& [name, table] : turn.shard.tables->current) {
        if (table.is_dropped()) continue;
        schema::Problem cause = convert(turn, item_of(name, table), program, loss);
        if (!cause) cause = check_entries(turn, table, *program.table_named(name), loss.drops);
        if (!cause || schema::is_dropped(loss.drops, name)) continue;
        return fmt::format("the module cannot read the table {}: {}. --drop {} would discard its value", name, *cause,
                           name);
    }
    return std::nullopt;
}

void upgrade_tables(Turn& turn) {
    if (!turn.shard.tables) return;
    auto& [current, coming, change] = *turn.shard.tables;
    for (auto named = current.begin(); named != current.end();) {
        auto& [name, table] = *named;
        bool stays = true;
        if (!table.is_dropped()) table = upgraded(turn, item_of(name, table));
        if (!table.is_dropped() && table.value->type == nullptr &&
            schema::is_dropped(turn.shard.losses.running.drops, name)) {
            table = table_of(turn.shard, {name, table.version + 1, {}}, turn.workspace);
            stays = turn.shard.id == 0;
        }
        named = stays ? std::next(named) : current.erase(named);
    }
    if (coming) coming->table = upgraded(turn, item_of(coming->name, coming->table));
}

wire::Fixed64 checksum_of_tables(const ShardState& shard) {
    std::uint64_t checksum = 0;
    if (shard.tables) {
        for (const auto& [name, table] : shard.tables->current)
            checksum ^= table.is_dropped() ? 0 : hash64(name, table.version);
    }
    return wire::Fixed64{checksum};
}

void put_table_items(const ShardState& shard, Buffer& out) {
    if (!shard.tables) return;
    for (const auto& [name, table] : shard.tables->current) put_item(out, item_of(name, table));
}

void load_table(ShardState& shard, const item::SharedTable& saved, Workspace& workspace) {
    ensure(shard.tables).current[std::string(saved.name)] = table_of(shard, saved, workspace);
}

void save_shared_tables(const ShardState& shard, Buffer& out) {
    Saved saved;
    if (shard.tables) {
        const auto& [current, coming, change] = *shard.tables;
        for (const auto& [name, table] : current) saved.current.push_back(item_of(name, table));
        if (coming) saved.coming = item_of(coming->name, coming->table);
        saved.coming_change = coming ? coming->change : 0;
        saved.change = change;
    }
    wire::put(out, saved);
}

void load_shared_tables(ShardState& shard, wire::Reader& in, Workspace& workspace) {
    auto saved = in.get<Saved>();
    for (const item::SharedTable& table : saved.current) load_table(shard, table, workspace);
    if (saved.coming) {
        ensure(shard.tables).coming = {saved.coming_change, std::string(saved.coming->name),
                                       table_of(shard, *saved.coming, workspace)};
    }
    if (!saved.change || shard.id != 0) return;  // A child of shard 0 is loaded from that one's state.
    ensure(shard.tables).change = std::move(saved.change);
    ensure(shard.roll_call);
}

}  // namespace tandem::runtime
