#include "runtime/snapshot/snapshot.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "runtime/consume/saving.hpp"
#include "runtime/old_rules.hpp"
#include "runtime/serve/census.hpp"
#include "runtime/snapshot/layers.hpp"
#include "runtime/snapshot/tables_tail.hpp"

namespace tandem::runtime {
namespace {

// The parts of a shard that are plain values.
struct Head {
    WallTime now;
    WallTime next_sweep;
    WallTime next_sampled_audit;
    WallTime unused_time;
    wire::Fixed64 random{};
    std::uint64_t unused_id = 0;
    std::uint32_t last_active = 0;
    std::vector<ModuleHash> ran;  // The last is running.
    std::optional<ModuleHash> prepared;
    LatestDeploy latest_deploy;
    std::vector<Tally> tallies;
    std::vector<from_node::Leading::Taken> taken;
    ByteView local_letters;
    std::uint64_t unused_bytes = 0;
};

std::uint32_t number_among(std::span<const ModuleHash> modules, const ProcessType* type) {
    return type == nullptr ? 0 : static_cast<std::uint32_t>(std::ranges::find(modules, type->module) - modules.begin());
}

// Enters a process that has just been read in the shard's other tables.
void enrol(ShardState& shard, Process& process) {
    if (process.instance) {
        process.tally = tally_of(shard, process.instance.type().name);
        shard.timers.enqueue(process);
        if (process.has_deadlines()) index_deadlines(shard, process);
    }
    const Ties* const ties = process.ties.get();
    if (ties == nullptr) return;
    if (ties->parked) shard.parked.emplace(process.name());
    if (ties->has_backlog()) shard.awaiting_tick.emplace(process.name());
}

void save_head(ShardState& shard, Buffer& out) {
    const auto prepared = shard.prepared == nullptr ? std::nullopt : std::optional(shard.prepared->hash());
    wire::put(out, Head{shard.now,
                        shard.next_sweep,
                        shard.next_sampled_audit,
                        {},
                        wire::Fixed64{shard.random},
                        0,
                        shard.last_active,
                        shard.ran,
                        prepared,
                        shard.latest_deploy,
                        {shard.tallies.begin(), shard.tallies.end()},
                        shard.taken.list(),
                        shard.local_letters.view()});
}

void load_head(ShardState& shard, wire::Reader& in, Programs* programs) {
    auto head = in.get<Head>();
    if (!in.ok()) return;
    shard.now = head.now;
    shard.next_sweep = head.next_sweep;
    shard.next_sampled_audit = head.next_sampled_audit;
    shard.random = static_cast<std::uint64_t>(head.random);
    shard.last_active = head.last_active;
    shard.ran = std::move(head.ran);
    if (programs != nullptr && !shard.ran.empty()) shard.program = &programs->get(shard.ran.back());
    if (programs != nullptr && head.prepared) shard.prepared = &programs->get(*head.prepared);
    shard.latest_deploy = head.latest_deploy;
    shard.tallies.assign(head.tallies.begin(), head.tallies.end());
    for (const auto& [from, highest] : head.taken) shard.taken.note(from, highest);
    shard.local_letters.append(head.local_letters);
}

void save_inputs(const ShardState& shard, Buffer& out) {
    wire::put(out, shard.unserved);
    shard.keys.save(out);
    shard.producer_names.save(out);
}

// Returns the number of keys.
std::uint64_t load_inputs(ShardState& shard, wire::Reader& in) {
    in.read(shard.unserved);
    const std::uint64_t keys = shard.keys.load(in);
    shard.producer_names.load(in);
    return keys;
}

// An increment may come from another copy than its base. If the two ever differed, their records may not fit together.
wire::Fixed64 checksum_of_records(const ShardState& shard) {
    return wire::Fixed64{shard.processes.checksum() ^ shard.keys.checksum()};
}

// Those that come before the processes. Without `programs`, the shard is only fit to be looked at.
// Returns the number of keys.
std::uint64_t load_tables(ShardState& shard, const std::vector<Layer>& layers, wire::Reader& in, Workspace& workspace,
                          Programs* programs, const Remains* remains) {
    if (in.get<bool>()) throw OlderRulesNeeded();
    load_head(shard, in, programs);
    shard.digests.load(in);
    shard.outbox.load(in, workspace.spill);
    const std::uint64_t keys = load_inputs(shard, in);
    shard.endings.load(in);
    shard.last_records.load(in);
    in.read(shard.caution);
    shard.losses = in.get<AllowedLosses>();
    Cuts::load(shard, in);
    load_splitting(shard, in, workspace);
    load_consumers(shard, layers, in, workspace.spill,
                   remains == nullptr ? std::vector<BlockPtr>() : blocks_made_from(remains->shard, {}));
    load_broadcasts(shard, in);
    load_roll_call(shard, in);
    load_shared_tables(shard, in, workspace);
    if (const auto protocol = in.get<Protocol>(); protocol >= oldest_protocol) {
        shard.protocol = std::max(shard.protocol, protocol);  // A child may know a later one than its parent's half.
    } else if (protocol != 0 && shard.now != WallTime{}) {    // 0.6.1 wrote 6 for a shard whose log was empty.
        throw OlderRulesNeeded();
    }
    in.read(shard.era);
    shard.recent_inputs.load(in);
    in.read(shard.was_restored);
    if (in.get<bool>()) in.read(ensure(shard.hold));
    return keys;
}

std::vector<Layer> open_snapshot(ByteView snapshot) {
    const auto format = wire::Reader(snapshot).get<std::uint32_t>();
    if (format == snapshot_format) return read_layers(snapshot);
    verified(snapshot);  // The number itself may be damaged.
    if (format == 2) throw OlderRulesNeeded();
    throw std::runtime_error(
        fmt::format("the snapshot is of format {}, and this version reads format {}", format, snapshot_format));
}

// A later record, and the slot in the index for a nearer one.
void prefetch_for_records(std::span<const std::pair<ByteView, const Layer*>> next, const ProcessTable& processes) {
    constexpr std::size_t lead = 4;
    if (next.size() <= 2 * lead || next[lead].second == nullptr) return;
    prefetch_lines<4>(next[2 * lead].first.data());
    processes.prefetch_slot(hash64(wire::Reader(next[lead].first).get<ByteView>()));
}

}  // namespace

void load_process(ShardState& shard, wire::Reader& in, std::span<const ModuleHash> modules, Workspace& workspace) {
    Process& process = shard.processes.find_or_add(in.get<ByteView>());
    if (process.instance) return in.fail();
    const auto type_in = [&](std::uint32_t module) -> const ProcessType* {
        if (module >= modules.size() || std::ranges::count(shard.ran, modules[module]) == 0) return nullptr;
        return workspace.programs.get(modules[module]).type_of(process.name());
    };
    read_body(process, in, std::cref(type_in), &workspace.spill);
    enrol(shard, process);
    const std::size_t place = process.place;
    if (in.ok() && shard.residency.rest_if_idle(place, workspace.records)) return;
    process.instance.load_borrowed_bytes();
    if (!in.ok()) return;
    if (process.instance.may_hold_spare_memory()) {
        shard.residency.rest_if_idle(place, workspace.records);
    } else {
        shard.residency.fold_if_settled(place);
    }
}

void save_record(const Process& process, std::span<const ModuleHash> modules, Buffer& out, bool* is_loadable) {
    wire::put(out, RecordKind::process, process.place);
    put_in_place(out, [&] {
        wire::put(out, process.name());
        write_body(process, number_among(modules, process.instance ? &process.instance.type() : nullptr), out,
                   is_loadable);
    });
}

void save_record(const ProcessTable& processes, std::size_t place, std::span<const ModuleHash> modules, Buffer& out) {
    wire::put(out, RecordKind::process, place);
    put_in_place(out, [&] { processes.write_record(place, number_among(modules, processes.type_at(place)), out); });
}

void save_record(const KeyPages& keys, KeyNumber number, Buffer& out) {
    wire::put(out, RecordKind::key, number);
    put_in_place(out, [&] { keys.at(number).save(out); });
}

void save_tables(ShardState& shard, Buffer& out) {
    wire::put(out, false);  // True in a shard that ran by the rules of 0.4.0.
    save_head(shard, out);
    shard.digests.save(out);
    shard.outbox.save(out);
    save_inputs(shard, out);
    shard.endings.save(out);
    shard.last_records.save(out);
    wire::put(out, shard.caution);
    wire::put(out, shard.losses);
    Cuts::save(shard, out);
    save_splitting(shard, out);
    save_consumers(shard, out);
    save_broadcasts(shard, out);
    save_roll_call(shard, out);
    save_shared_tables(shard, out);
    wire::put(out, shard.protocol);
    wire::put(out, shard.era);
    shard.recent_inputs.save(out);
    wire::put(out, shard.was_restored, shard.hold != nullptr);
    if (shard.hold) wire::put(out, *shard.hold);
    wire::put(out, shard.processes.size(), checksum_of_records(shard));
    shard.subscriptions.save(out);
    wire::put(out, 0U);  // The length of a list that only those rules had.
    save_tables_tail(shard, out);
}

void run_first_module(ShardState& shard, Workspace& workspace) {
    if (workspace.first_module == ModuleHash{}) return;
    shard.program = &workspace.programs.get(workspace.first_module);
    shard.ran = {workspace.first_module};
}

WallTime time_of_snapshot(ByteView snapshot) {
    wire::Reader tables(open_snapshot(snapshot).back().head.tables);
    std::ignore = tables.get<bool>();
    return tables.get<Head>().now;
}

void examine_snapshot(ByteView snapshot, Workspace& workspace) {
    const std::vector<Layer> layers = open_snapshot(snapshot);
    wire::Reader tables(layers.back().head.tables);
    const auto shard = std::make_unique<ShardState>();
    load_tables(*shard, layers, tables, workspace, nullptr, nullptr);
    if (!tables.ok()) throw std::runtime_error("the snapshot is malformed");
}

void load_snapshot(ShardState& shard, ByteView snapshot, Workspace& workspace) {
    SnapshotLoader(shard, snapshot, workspace).load_piece(std::numeric_limits<std::size_t>::max());
}

bool SnapshotLoader::load_piece(std::size_t bytes) {
    shard_.keys.use(workspace_.spill);
    if (snapshot_.empty()) {
        // A later shard gets its modules from its parent.
        if (shard_.id < workspace_.first_layout.size()) run_first_module(shard_, workspace_);
        return true;
    }
    if (layers_.empty()) load_up_to_processes();
    if (keys_ && !keys_->load_piece(bytes)) return false;
    for (std::size_t loaded = 0; next_record_ < records_.size() && tables_.ok(); ++next_record_) {
        if (loaded >= bytes) return false;
        prefetch_for_records(std::span(records_).subspan(next_record_), shard_.processes);
        const auto& [record, layer] = records_[next_record_];
        loaded += layer != nullptr ? load_record(record, layer->head.modules) : keep_next_process();
    }
    load_after_processes();
    return true;
}

std::size_t SnapshotLoader::load_record(ByteView record, std::span<const ModuleHash> modules) {
    wire::Reader in(record);
    load_process(shard_, in, modules, workspace_);
    if (!in.ok() || !in.done()) tables_.fail();
    return record.size();
}

// One that is awake stays where it lies. One that rests passes as bytes, and no code of its own runs for either.
std::size_t SnapshotLoader::keep_next_process() {
    constexpr std::size_t bytes_as_dear = 32;
    constexpr std::size_t lead = 8;
    const std::size_t place = shard_.processes.size();
    if (place != next_record_ || !remains_->has_process(place)) {
        tables_.fail();
        return 0;
    }
    ProcessTable& earlier = remains_->shard.processes;
    if (place + lead < earlier.size()) {
        earlier.prefetch(place + lead);
        shard_.processes.prefetch_slot(hash64(earlier.name_at(place + lead)));
    }
    if (earlier.rests(place)) {
        Buffer record;
        earlier.write_record(place, number_among(shard_.ran, earlier.type_at(place)), record);
        return load_record(record.view(), shard_.ran);
    }
    Process* const process = shard_.processes.take_next_from(earlier);
    if (process == nullptr) {
        tables_.fail();
        return 0;
    }
    if (process->latest_record() == 0) process->output.reset();
    if (process->output) process->output->subscribers.clear();  // The tables have those.
    enrol(shard_, *process);
    shard_.residency.rest_if_idle(place, workspace_.records);
    return bytes_as_dear;
}

void SnapshotLoader::load_up_to_processes() {
    layers_ = open_snapshot(snapshot_);
    tables_ = wire::Reader(layers_.back().head.tables);
    const std::uint64_t keys = load_tables(shard_, layers_, tables_, workspace_, &workspace_.programs, remains_);
    if (tables_.ok()) keys_.emplace(shard_.keys, keys, layers_, remains_);
    const std::uint64_t count = tables_.varint();
    tables_.read(checksum_);
    records_ = newest_records(layers_, RecordKind::process, 0, count,
                              remains_ == nullptr ? 0 : remains_->shard.processes.size());
    shard_.processes.reserve(records_.size());
}

void SnapshotLoader::load_after_processes() {
    if (shard_.processes.size() != records_.size() || checksum_of_records(shard_) != checksum_) tables_.fail();
    shard_.subscriptions.load(tables_, shard_.processes);
    if (tables_.varint() != 0) tables_.fail();
    load_tables_tail(shard_, tables_);
    index_held_deadlines(shard_);
    if (!tables_.ok() || !tables_.done()) throw std::runtime_error("the snapshot is malformed");
}

}  // namespace tandem::runtime
