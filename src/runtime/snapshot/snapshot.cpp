#include "runtime/snapshot/snapshot.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "runtime/consume/saving.hpp"
#include "runtime/serve/census.hpp"
#include "runtime/snapshot/layers.hpp"

namespace tandem::runtime {
namespace {

// The parts of a shard that are plain values.
struct Head {
    WallTime now;
    WallTime next_sweep;
    WallTime next_sampled_audit;
    WallTime next_slices;
    wire::Fixed64 random{};
    std::uint64_t last_timer = 0;
    std::uint32_t last_active = 0;
    std::vector<ModuleHash> ran;  // The last is running.
    std::optional<ModuleHash> prepared;
    LatestDeploy latest_deploy;
    std::vector<Tally> tallies;
    std::vector<from_node::Leading::Taken> taken;
    ByteView local_letters;
    std::uint64_t local_charged = 0;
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
    if (ties->parked) shard.parked.insert(process.name);
    if (ties->has_backlog() && (!shard.in_format_2 || ties->has_used_slice())) shard.awaiting_tick.insert(process.name);
}

void save_head(ShardState& shard, Buffer& out) {
    const auto prepared = shard.prepared == nullptr ? std::nullopt : std::optional(shard.prepared->hash());
    wire::put(out, Head{shard.now,
                        shard.next_sweep,
                        shard.next_sampled_audit,
                        shard.next_slices,
                        wire::Fixed64{shard.random},
                        shard.last_timer,
                        shard.last_active,
                        shard.ran,
                        prepared,
                        shard.latest_deploy,
                        {shard.tallies.begin(), shard.tallies.end()},
                        shard.taken.list(),
                        shard.local.letters.view(),
                        shard.local.charged});
}

void load_head(ShardState& shard, wire::Reader& in, Programs& programs) {
    auto head = in.get<Head>();
    if (!in.ok() || head.local_charged > head.local_letters.size()) return in.fail();
    shard.now = head.now;
    shard.next_sweep = head.next_sweep;
    shard.next_sampled_audit = head.next_sampled_audit;
    shard.next_slices = head.next_slices;
    shard.random = static_cast<std::uint64_t>(head.random);
    shard.last_timer = head.last_timer;
    shard.last_active = head.last_active;
    shard.ran = std::move(head.ran);
    if (!shard.ran.empty()) shard.program = &programs.get(shard.ran.back());
    if (head.prepared) shard.prepared = &programs.get(*head.prepared);
    shard.latest_deploy = head.latest_deploy;
    shard.tallies.assign(head.tallies.begin(), head.tallies.end());
    for (const auto& [from, highest] : head.taken) shard.taken.note(from, highest);
    shard.local.letters.append(head.local_letters);
    shard.local.charged = head.local_charged;
}

void save_inputs(const ShardState& shard, Buffer& out) {
    wire::put(out, shard.unserved);
    shard.keys.save(out);
    shard.producer_names.save(out);
}

void load_keys(Keys& keys, const std::vector<Layer>& layers, wire::Reader& tables) {
    const std::uint64_t count = keys.load(tables);
    for (const auto& [record, layer] : newest_records(layers, RecordKind::key, keys.first_number(), count)) {
        wire::Reader in(record);
        keys.load_key(in);
        if (!in.ok() || !in.done()) return tables.fail();
    }
    if (keys.end_number() - keys.first_number() != count) tables.fail();
}

void load_inputs(ShardState& shard, const std::vector<Layer>& layers, wire::Reader& in, std::uint32_t format) {
    if (format == 2) return shard.keys.load_format_2(in);
    in.read(shard.unserved);
    load_keys(shard.keys, layers, in);
    shard.producer_names.load(in);
}

void load_draining(ShardState& shard, wire::Reader& in) {
    for (const ByteView name : in.get<std::vector<ByteView>>()) {
        Process& process = shard.processes.find_or_add(name);
        ensure(process.ties).draining = true;
        shard.draining.push_back(&process);
    }
}

// An increment may come from another copy than its base. If the two ever differed, their records may not fit together.
wire::Fixed64 checksum_of_records(const ShardState& shard) {
    return wire::Fixed64{shard.processes.checksum() ^ shard.keys.checksum()};
}

// Those that come before the processes.
void load_tables(ShardState& shard, const std::vector<Layer>& layers, wire::Reader& in, std::uint32_t format,
                 Workspace& workspace) {
    shard.in_format_2 = in.get<bool>() || format == 2;
    load_head(shard, in, workspace.programs);
    shard.digests.load(in);
    shard.outbox.load(in, workspace.spill);
    load_inputs(shard, layers, in, format);
    if (format != 2) {
        shard.endings.load(in);
        shard.last_records.load(in);
        in.read(shard.caution);
        shard.losses = in.get<AllowedLosses>();
        Cuts::load(shard, in);
        load_splitting(shard, in, workspace);
        load_consumers(shard, layers, in, workspace.spill);
        load_broadcasts(shard, in);
        load_roll_call(shard, in);
        load_shared_tables(shard, in, workspace);
        shard.protocol = std::max(shard.protocol, in.get<Protocol>());  // A child may know a later one than its seed.
        in.read(shard.era);
        shard.recent_inputs.load(in);
        in.read(shard.was_restored);
        if (in.get<bool>()) in.read(ensure(shard.hold));
    }
}

std::uint32_t format_of(ByteView snapshot) {
    const auto format = wire::Reader(snapshot).get<std::uint32_t>();
    if (format < 2 || format > snapshot_format) {
        verified(snapshot);  // The number itself may be damaged.
        throw std::runtime_error(fmt::format("the snapshot is of format {}, and this version reads formats 2 to {}",
                                             format, snapshot_format));
    }
    return format;
}

struct OpenedSnapshot {
    std::uint32_t format = 0;
    std::vector<Layer> layers;
    wire::Reader tables;
};

OpenedSnapshot open_snapshot(ByteView snapshot) {
    const std::uint32_t format = format_of(snapshot);
    // Format 2 is one run of bytes, with the records in the midst of the tables.
    if (format == 2) return {format, {}, wire::Reader(verified(snapshot).substr(1))};
    std::vector<Layer> layers = read_layers(snapshot);
    const wire::Reader tables(layers.back().head.tables);
    return {format, std::move(layers), tables};
}

}  // namespace

void load_process(ShardState& shard, wire::Reader& in, std::uint32_t format, std::span<const ModuleHash> modules,
                  Workspace& workspace) {
    Process& process = shard.processes.find_or_add(in.get<ByteView>());
    if (process.instance) return in.fail();
    if (format == 2) process.producers.load_format_2(in, shard.served());
    const auto type_in = [&](std::uint32_t module) -> const ProcessType* {
        if (module >= modules.size() || std::ranges::count(shard.ran, modules[module]) == 0) return nullptr;
        return workspace.programs.get(modules[module]).type_of(process.name);
    };
    read_body(process, in, format, std::cref(type_in), &workspace.spill);
    enrol(shard, process);
    if (!in.ok() || !shard.residency.rest_if_idle(process.place, workspace.records))
        process.instance.load_borrowed_bytes();
}

void save_record(const Process& process, std::span<const ModuleHash> modules, Buffer& out, bool* is_loadable) {
    wire::put(out, RecordKind::process, process.place);
    put_in_place(out, [&] {
        wire::put(out, process.name);
        write_body(process, number_among(modules, process.instance ? &process.instance.type() : nullptr), out,
                   is_loadable);
    });
}

void save_record(const ProcessTable& processes, std::size_t place, std::span<const ModuleHash> modules, Buffer& out) {
    wire::put(out, RecordKind::process, place);
    put_in_place(out, [&] { processes.write_record(place, number_among(modules, processes.type_at(place)), out); });
}

void save_record(const Keys& keys, KeyNumber number, Buffer& out) {
    wire::put(out, RecordKind::key, number);
    put_in_place(out, [&] { keys.save_key(number, out); });
}

void save_tables(ShardState& shard, Buffer& out) {
    wire::put(out, shard.in_format_2);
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
    wire::put(out, shard.draining.size());
    for (const Process* const process : shard.draining) wire::put(out, process->name);
    shard.later.consumers = lives_of_consumers(shard);
    shard.later.since_9.sweep_walk = shard.sweep_walk;
    wire::put(out, shard.later);
    shard.later.consumers.clear();
}

void run_first_module(ShardState& shard, Workspace& workspace) {
    if (workspace.first_module == ModuleHash{}) return;
    shard.program = &workspace.programs.get(workspace.first_module);
    shard.ran = {workspace.first_module};
}

WallTime time_of_snapshot(ByteView snapshot) {
    wire::Reader tables = open_snapshot(snapshot).tables;
    std::ignore = tables.get<bool>();  // Whether the shard is in format 2.
    return tables.get<Head>().now;
}

void load_snapshot(ShardState& shard, ByteView snapshot, Workspace& workspace) {
    SnapshotLoader(shard, snapshot, workspace).load_piece(std::numeric_limits<std::size_t>::max());
}

bool SnapshotLoader::load_piece(std::size_t bytes) {
    if (snapshot_.empty()) {
        // A later shard gets its modules from its parent.
        if (shard_.id < workspace_.first_layout.size()) run_first_module(shard_, workspace_);
        return true;
    }
    if (format_ == 0) load_up_to_processes();
    for (std::size_t loaded = 0; next_record_ < records_.size() && tables_.ok(); ++next_record_) {
        if (loaded >= bytes) return false;
        const auto& [record, layer] = records_[next_record_];
        wire::Reader in(record);
        load_process(shard_, in, snapshot_format, layer->head.modules, workspace_);
        if (!in.ok() || !in.done()) tables_.fail();
        loaded += record.size();
    }
    load_after_processes();
    return true;
}

void SnapshotLoader::load_up_to_processes() {
    OpenedSnapshot opened = open_snapshot(snapshot_);
    format_ = opened.format;
    layers_ = std::move(opened.layers);
    tables_ = opened.tables;
    load_tables(shard_, layers_, tables_, format_, workspace_);
    const std::uint64_t count = tables_.varint();
    if (format_ == 2) {
        for (auto left = count; left != 0 && tables_.ok(); --left)
            load_process(shard_, tables_, format_, shard_.ran, workspace_);
        return;
    }
    tables_.read(checksum_);
    records_ = newest_records(layers_, RecordKind::process, 0, count);
}

void SnapshotLoader::load_after_processes() {
    if (format_ != 2 && (shard_.processes.size() != records_.size() || checksum_of_records(shard_) != checksum_))
        tables_.fail();
    shard_.subscriptions.load(tables_, shard_.processes);
    load_draining(shard_, tables_);
    shard_.later = tables_.get<wire::Tail<StateOfProtocol8>>();
    shard_.sweep_walk = shard_.later.since_9.sweep_walk;
    index_held_deadlines(shard_);
    if (!load_lives_of_consumers(shard_, std::exchange(shard_.later.consumers, {}))) tables_.fail();
    if (!tables_.ok() || !tables_.done()) throw std::runtime_error("the snapshot is malformed");
}

}  // namespace tandem::runtime
