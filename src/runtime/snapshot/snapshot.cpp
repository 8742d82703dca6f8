#include "runtime/snapshot/snapshot.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "runtime/consume/saving.hpp"
#include "runtime/serve/census.hpp"
#include "runtime/snapshot/layers.hpp"
#include "runtime/state/idleness.hpp"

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

struct SavedHold {
    ByteView receiver;
    Signal signal;
};

struct SavedTies {
    std::optional<Parked> parked;
    std::uint64_t mail_bytes = 0;
    std::uint64_t inputs_in_mail = 0;
    std::uint32_t slice = 0;
    std::uint32_t slice_used = 0;
    bool pressed = false;
    Debt debt;
    std::vector<SavedHold> holds;
    Signal signal;
    std::vector<ByteView> feeders;
    std::vector<ByteView> watchers;
    std::vector<ByteView> watching;
};

// What format 3 added. The ids are in the order of the names above.
struct LaterTies {
    WallTime slice_ends;
    std::vector<std::uint64_t> watcher_ids;
    std::vector<WatchIds> watching_ids;
    LogLines log;
};

// What protocol 8 added.
struct LatestTies {
    struct Told {
        ByteView of;
        std::uint32_t sweeps = 0;
        friend bool operator==(const Told&, const Told&) = default;
    };
    std::vector<Told> told;
    std::vector<Claim> claims;
    bool on_trial = false;
    std::uint32_t inputs_since_tick = 0;
    WallTime holds_queried;
    friend bool operator==(const LatestTies&, const LatestTies&) = default;
};

struct Life {
    std::uint32_t module = 0;  // A place in its layer's modules.
    std::uint64_t events = 0;
    std::uint32_t audited_size = 0;
    std::uint8_t audit_shift = 0;
};

// Writes what `write()` appends to `out` as a wire ByteView, without copying it. The length is a varint padded to a
// fixed width, so that it can be filled in afterwards.
template <class Write>
void put_in_place(Buffer& out, Write&& write) {
    constexpr std::size_t width = 6;
    const std::size_t start = out.size();
    out.reserve(width);
    out.grow(width);
    write();
    std::size_t length = out.size() - start - width;
    for (std::size_t place = 0; place < width; ++place, length >>= 7U) {
        out.data()[start + place] = static_cast<char>((length & 0x7FU) | (place + 1 < width ? 0x80U : 0U));
    }
}

std::vector<ByteView> views_of(const Names& names) {
    return {names.begin(), names.end()};
}

template <class Value>
std::vector<ByteView> views_of(const std::map<std::string, Value, std::less<>>& map) {
    const auto names = std::views::keys(map);
    return {names.begin(), names.end()};
}

template <class Value>
std::vector<Value> values_of(const std::map<std::string, Value, std::less<>>& map) {
    const auto values = std::views::values(map);
    return {values.begin(), values.end()};
}

template <class Value>
std::map<std::string, Value, std::less<>> map_of(const std::vector<ByteView>& names, std::vector<Value> values) {
    values.resize(names.size());
    std::map<std::string, Value, std::less<>> map;
    for (std::size_t place = 0; place < names.size(); ++place) map.emplace(names[place], values[place]);
    return map;
}

Names names_of(const std::vector<ByteView>& views) {
    return {views.begin(), views.end()};
}

void save_ties(const Ties& ties, bool pressed, Buffer& out) {
    std::vector<SavedHold> holds;
    holds.reserve(ties.holds.size());
    for (const auto& [receiver, signal] : ties.holds) holds.push_back({receiver, signal});
    wire::put(out, SavedTies{ties.parked, ties.mail_bytes, ties.inputs_in_mail, ties.slice, ties.slice_used, pressed,
                             ties.debt, std::move(holds), ties.signal, views_of(ties.feeders), views_of(ties.watchers),
                             views_of(ties.watching)});
    wire::put(out, ties.mail.size());
    ties.mail.save(out);
    wire::put(out, LaterTies{ties.slice_ends, values_of(ties.watchers), values_of(ties.watching), ties.log});
    wire::put(out, ties.unsent.size());
    ties.unsent.save(out);
    wire::Tail<LatestTies> latest{
        {{}, {ties.claims.begin(), ties.claims.end()}, ties.on_trial, ties.inputs_since_tick, ties.holds_queried}};
    for (const auto& [of, sweeps] : ties.told_of) latest.told.push_back({of, sweeps});
    wire::put(out, latest);
}

void load_ties(ShardState& shard, Process& process, wire::Reader& in, std::uint32_t format, Spill& spill) {
    const auto saved = in.get<SavedTies>();
    Ties& ties = ensure(process.ties);
    ties.parked = saved.parked;
    ties.mail_bytes = saved.mail_bytes;
    ties.inputs_in_mail = saved.inputs_in_mail;
    ties.slice = saved.slice;
    ties.slice_used = saved.slice_used;
    ties.debt = saved.debt;
    for (const SavedHold& hold : saved.holds) ties.holds.set(hold.receiver, hold.signal);
    ties.signal = saved.signal;
    ties.feeders = names_of(saved.feeders);
    ties.mail.load(spill, in);
    const LaterTies later = format == 2 ? LaterTies{} : in.get<LaterTies>();
    ties.slice_ends = later.slice_ends;
    ties.log = later.log;
    ties.watchers = map_of(saved.watchers, later.watcher_ids);
    ties.watching = map_of(saved.watching, later.watching_ids);
    if (format != 2) ties.unsent.load(spill, in);
    const auto latest = format == 2 ? wire::Tail<LatestTies>{} : in.get<wire::Tail<LatestTies>>();
    for (const auto& [of, sweeps] : latest.told) ties.told_of.emplace(of, sweeps);
    ties.claims = {latest.claims.begin(), latest.claims.end()};
    ties.on_trial = latest.on_trial;
    ties.inputs_since_tick = latest.inputs_since_tick;
    ties.holds_queried = latest.holds_queried;
    process.pressed = saved.pressed;
    if (ties.parked) shard.parked.insert(process.name);
    if (ties.has_backlog() && (!shard.in_format_2 || ties.has_used_slice())) shard.awaiting_tick.insert(process.name);
}

void save_life(const Process& process, std::span<const ModuleHash> modules, Buffer& out, bool* is_loadable) {
    const auto module = std::ranges::find(modules, process.instance.type().program->hash()) - modules.begin();
    wire::put(out, Life{static_cast<std::uint32_t>(module), process.events, process.audited_size, process.audit_shift});
    process.rate.save(out);
    put_in_place(out, [&] {
        const std::size_t start = out.size();
        process.save_state(out);
        if (is_loadable != nullptr) *is_loadable = process.instance.can_be_replaced_by(out.view().substr(start));
    });
    const bool has_timers = process.timers && process.timers->size() != 0;
    wire::put(out, has_timers);
    if (!has_timers) return;
    process.timers->save(out);
    process.timers->save_deadlines(out);
    wire::put(out, process.timers->last_id());
}

void load_life(ShardState& shard, Process& process, wire::Reader& in, std::uint32_t format,
               std::span<const ModuleHash> modules, Programs& programs) {
    const auto life = in.get<Life>();
    process.rate.load(in);
    const auto state = in.get<ByteView>();
    if (in.get<bool>()) {  // Before the state, so that they lie beside the record.
        ensure(process.timers).load(in);
        if (format != 2) process.timers->load_deadlines(in);
        if (format != 2) process.timers->skip_ids_to(in.varint());
    }
    constexpr std::uint8_t event_count_bits = 64;
    if (!in.ok() || life.module >= modules.size() || life.audit_shift >= event_count_bits) return in.fail();
    if (std::ranges::count(shard.ran, modules[life.module]) == 0) return in.fail();
    const ProcessType* const type = programs.get(modules[life.module]).type_of(process.name);
    if (type == nullptr || process.instance) return in.fail();
    process.instance.restore({type, state});
    process.events = life.events;
    process.audited_size = life.audited_size;
    process.audit_shift = life.audit_shift;
    process.tally = tally_of(shard, type->name);
    shard.timers.enqueue(process);
    if (process.has_deadlines()) index_deadlines(shard, process);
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

void save_process(const Process& process, std::span<const ModuleHash> modules, Buffer& out, bool* is_loadable) {
    wire::put(out, process.name);
    process.producers.save(out);
    wire::put(out, static_cast<bool>(process.instance));
    if (process.instance) save_life(process, modules, out, is_loadable);
    wire::put(out, process.latest_record() != 0);
    if (process.latest_record() != 0) process.output->log.save(out);
    wire::put(out, process.ties != nullptr);
    if (process.ties) save_ties(*process.ties, process.pressed, out);
}

void load_process(ShardState& shard, wire::Reader& in, std::uint32_t format, std::span<const ModuleHash> modules,
                  Workspace& workspace) {
    Process& process = shard.processes.find_or_add(in.get<ByteView>());
    format == 2 ? process.producers.load_format_2(in, shard.served()) : process.producers.load(in);
    if (in.get<bool>()) load_life(shard, process, in, format, modules, workspace.programs);
    if (in.get<bool>()) ensure(process.output).log.load(in, format);
    if (in.get<bool>()) load_ties(shard, process, in, format, workspace.spill);
    rest_idle_processes(shard, process.place);
}

void save_record(const Process& process, std::span<const ModuleHash> modules, Buffer& out, bool* is_loadable) {
    wire::put(out, RecordKind::process, process.place);
    put_in_place(out, [&] { save_process(process, modules, out, is_loadable); });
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
    shard_.later = tables_.get<wire::Tail<LaterState>>();
    if (!load_lives_of_consumers(shard_, std::exchange(shard_.later.consumers, {}))) tables_.fail();
    if (!tables_.ok() || !tables_.done()) throw std::runtime_error("the snapshot is malformed");
}

}  // namespace tandem::runtime
