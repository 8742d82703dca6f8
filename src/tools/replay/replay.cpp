#include "tools/replay/replay.hpp"

#include <fmt/format.h>

#include <deque>

#include "cluster/map/map_codec.hpp"
#include "control/map_journal.hpp"
#include "io/storage/offline.hpp"
#include "runtime/deploy/module_folder.hpp"
#include "runtime/execute/execution.hpp"
#include "runtime/execute/step.hpp"
#include "runtime/snapshot/snapshot.hpp"
#include "runtime/split/half.hpp"
#include "tools/replay/crash_catcher.hpp"
#include "tools/replay/narrator.hpp"
#include "tools/replay/past.hpp"
#include "tools/replay/replayed_log.hpp"

namespace tandem {
namespace {

// The data folders that have a map, and the newest of those maps.
struct Disks {
    std::vector<std::filesystem::path> folders;
    MapPtr map;
};

Disks find_disks(const std::vector<std::filesystem::path>& folders) {
    Disks disks;
    for (const std::filesystem::path& data : folders) {
        const MapPtr own = decode_map(read_journaled_map(data));
        if (own) disks.folders.push_back(data);
        if (own && (!disks.map || own->version > disks.map->version)) disks.map = own;
    }
    return disks;
}

struct Source {
    ShardId shard = 0;
    NodeOptions node;
    Holdings holdings;
    Position end;
};

NodeOptions node_for(const std::filesystem::path& data, const Map& map) {
    return {map.first_shard_count(), parse_module_hash(map.modules.first), modules_for_debugging_in(data / "modules")};
}

Source read_source(const std::filesystem::path& data, std::string_view process) {
    const MapPtr map = decode_map(read_journaled_map(data));
    if (!map) return {};
    const ShardId shard = map->layout().shard_of(process);
    Source source{shard, node_for(data, *map), storage::read_holdings(data, shard)};
    source.end = longest_chain({&source.holdings, 1}).end;
    return source;
}

struct PastSource {
    ShardId shard = 0;
    NodeOptions node;
    std::shared_ptr<storage::Past> past;
    Stretch stretch;
};

SnapshotTime snapshot_times_in(const storage::Past& past) {
    return [&past](Position at) { return runtime::time_of_snapshot(past.read_snapshot(at).snapshot); };
}

std::optional<PastSource> best_past_of(ShardId shard, const Map& map, const std::vector<std::filesystem::path>& folders,
                                       const ReplayOptions& options, WallTime until) {
    std::optional<PastSource> best;
    for (const std::filesystem::path& data : folders) {
        auto past = std::make_shared<storage::Past>(storage::read_past(data, shard, map.lane_of(shard)));
        auto stretch = find_stretch(*past, options.since.value_or(WallTime{}), until, snapshot_times_in(*past));
        if (stretch && (!best || stretch->is_better_than(best->stretch))) {
            best = {shard, node_for(data, map), std::move(past), std::move(*stretch)};
        }
    }
    return best;
}

// Before its shard was split off, the process lived in that one's parent. Returns those shards' logs, the oldest first.
std::deque<PastSource> read_past_sources(const Disks& disks, const ReplayOptions& options) {
    const MapPtr& map = disks.map;
    std::deque<PastSource> sources;
    std::optional<PastSource> nearest;
    WallTime until = options.at.value_or(std::chrono::floor<Duration>(std::chrono::system_clock::now()));
    for (ShardId shard = map->layout().shard_of(options.process);;) {
        std::optional<PastSource> source = best_past_of(shard, *map, disks.folders, options, until);
        if (source && source->stretch.begins <= options.at.value_or(WallTime::max())) {
            const PastSource& latest = sources.emplace_front(std::move(*source));
            const WallTime since = options.since.value_or(WallTime::max());
            for (Stretch& earlier :
                 stretches_before(latest.stretch, *latest.past, since, snapshot_times_in(*latest.past)))
                sources.push_front({shard, latest.node, latest.past, std::move(earlier)});
            until = sources.front().stretch.begins;
        } else if (source && (!nearest || source->stretch.begins < nearest->stretch.begins)) {
            nearest = std::move(source);
        }
        // Without `at`, an ancestor alone would end the story at the split as if that were now.
        if (shard < map->first_shard_count() || (sources.empty() && !options.at)) break;
        shard = map->splits[shard - map->first_shard_count()].parent;
    }
    if (sources.empty() && nearest) sources.push_back(std::move(*nearest));
    return sources;
}

[[noreturn]] void fail_to_find(std::string_view process) {
    throw std::runtime_error(fmt::format(
        "no data folder here holds {0}: run this on one of the boxes that `tandem inspect {0}` lists", process));
}

void require_reach(WallTime begins, const ReplayOptions& options) {
    if (begins <= options.at.value_or(WallTime::max())) return;
    throw std::runtime_error(
        fmt::format("here the log of {} reaches back only to {}. Another of its boxes may reach further",
                    options.process, time_text(begins)));
}

struct Progress {
    std::uint64_t events = 0;
    std::optional<ShardId> owner;  // Of the process, where the telling broke off. Empty if nothing has been told.
};

// A log that ends where its box gave the shard up says nothing of any later time.
void require_presence(std::optional<WallTime> left_at, WallTime log_ends, const ReplayOptions& options) {
    if (!left_at) return;
    const std::string problem =
        fmt::format("here the log of {0} ends at {1}, since its shard has moved. `tandem inspect {0}` lists its boxes",
                    options.process, time_text(log_ends));
    if (options.at > left_at) throw std::runtime_error(problem);
    if (!options.at) options.warn(problem);
}

// Throws if the primary's digests show that the process may have done something else there.
void run_entry(runtime::Turn turn, const Entry& entry, const ReplayOptions& options, LogIndex told_through) {
    runtime::execute(turn, entry);
    const std::optional<runtime::Mismatch> cause = turn.finding ? turn.finding->cause : std::nullopt;
    if (!cause || (cause->exact && cause->index > told_through)) return;
    const std::string difference = runtime::describe(turn, *cause);
    if (!cause->exact || group_of(cause->process) == group_of(options.process)) throw std::runtime_error(difference);
    options.warn(fmt::format("{}, so what {} did after that is not checked", difference, options.process));
}

// The digests of an event are logged a little after it. Runs on in silence until so many have been compared.
bool check_digests(ReplayedLog& log, runtime::ShardState& shard, runtime::Workspace& workspace,
                   const ReplayOptions& options, std::uint64_t events) {
    workspace.observer = nullptr;
    const LogIndex told_through = shard.position.index;
    for (const Entry& entry : log.entries()) {
        if (entry.position.index <= told_through) continue;
        if (shard.digests.forgotten() >= events || !log.is_committed(entry)) break;
        try {
            run_entry(log.turn_for(entry, shard, workspace), entry, options, told_through);
        } catch (const runtime::Fault&) {
            return false;  // It lies beyond the story.
        }
    }
    return shard.digests.forgotten() >= events;
}

// One shard's log, from a snapshot to its end or to a hole.
struct Part {
    Part(ShardId shard, const Chain& of, const Commits& commits)
        : id(shard), chain(of), log(shard, of, commits), left_at(commits.left_at(shard)) {}

    bool uncover_failure(const ReplayOptions& options) {
        return log.uncover_failure(options.process, options.since.value_or(WallTime{}),
                                   options.at.value_or(WallTime::max()));
    }

    ShardId id;
    const Chain& chain;
    ReplayedLog log;
    std::optional<WallTime> left_at;
};

// If `has_heir`, another part may follow. Returns nothing once the story has ended.
std::optional<Progress> tell_part(Part& part, runtime::Workspace& workspace, const ReplayOptions& options,
                                  Progress earlier, bool has_heir) {
    const ShardId id = part.id;
    const Chain& chain = part.chain;
    const std::vector<Entry>& entries = part.log.entries();
    std::optional<CrashCatcher> catcher;
    if (!options.run_faults) catcher.emplace(workspace.activity);

    workspace.observer = nullptr;
    runtime::ShardState shard;
    shard.id = id;
    shard.position = chain.start;
    runtime::load_snapshot(shard, chain.snapshot, workspace);
    const auto owner = [&] { return runtime::layout_of(shard, workspace).shard_of(options.process); };

    const bool had_left = owner() != id && !runtime::ownership_of(shard, workspace).is_unborn;
    if (has_heir && had_left) return earlier;

    // Otherwise some of the log between the two is missing, which a new beginning shows.
    const bool goes_on = earlier.owner == id && owner() != id;
    Narrator narrator(options, shard, workspace, earlier.events);
    workspace.observer = &narrator;
    const auto begin_to_tell = [&] {
        if (narrator.is_telling()) return;
        if (earlier.owner && !goes_on)
            options.warn(fmt::format("here the log lacks a part that ends at {}", time_text(shard.now)));
        goes_on ? narrator.go_on() : narrator.begin();
    };
    require_reach(chain.start == Position{} && !entries.empty() ? entries.front().time : shard.now, options);
    std::uint64_t digests_to_check = 0;
    for (const Entry& entry : entries) {
        const bool was_here = owner() == id;
        // While the process moves, nothing happens to it, so its state on arrival is also that at the time asked for.
        if (options.at && entry.time > *options.at && (was_here || !goes_on)) break;
        if (was_here && entry.time >= options.since.value_or(WallTime{})) begin_to_tell();
        narrator.notice_deploy();
        if (!part.log.is_certain(entry)) narrator.doubt_the_rest();
        const std::uint64_t runs = narrator.runs();
        run_entry(part.log.turn_for(entry, shard, workspace), entry, options, entry.position.index);
        if (narrator.runs() != runs) digests_to_check = shard.digests.count();
        if (was_here && owner() != id) break;
    }
    if (const auto half = shard.splitting ? shard.splitting->half : nullptr) workspace.bequeathed[half->child] = half;
    // An heir's log begins a little before the split, so the time asked for may still lie in this one.
    const bool log_goes_on = options.at && std::ranges::any_of(entries, [&](const Entry& entry) {
                                 return entry.time > *options.at && (has_heir || part.log.is_committed(entry));
                             });
    if (has_heir && !(log_goes_on && owner() == id)) {
        return Progress{narrator.events(), narrator.is_telling() ? std::optional(owner()) : std::nullopt};
    }
    if (owner() != id) {
        throw std::runtime_error(fmt::format("{} was then in another shard, whose log is not here", options.process));
    }
    begin_to_tell();
    narrator.notice_deploy();
    if (!log_goes_on) require_presence(part.left_at, shard.now, options);
    const std::string ending =
        narrator.ending(/*log_ends=*/!log_goes_on && (options.at || options.since || part.left_at));
    if (!check_digests(part.log, shard, workspace, options, digests_to_check) && narrator.is_certain())
        options.warn("this log ends before the primary's digests of the last event, so the state is not checked");
    options.say(ending);
    return std::nullopt;
}

// Such a log can be replayed only with the half that its parent's log yields.
bool has_birth(const Chain& chain) {
    return std::ranges::any_of(chain.entries,
                               [](ByteView bytes) { return inherit_in(wire::Reader(bytes).get<Entry>()).has_value(); });
}

// False if no snapshot follows it.
bool begin_after_birth(PastSource& source) {
    Chain& chain = source.stretch.chain;
    bool is_born = false;
    const auto saved = std::ranges::find_if(chain.entries, [&](ByteView bytes) {
        const auto entry = wire::Reader(bytes).get<Entry>();
        is_born = is_born || inherit_in(entry);
        return is_born && source.past->snapshots.contains(entry.position);
    });
    if (saved == chain.entries.end()) return false;
    chain.start = wire::Reader(*saved).get<Entry>().position;
    chain.entries.erase(chain.entries.begin(), std::next(saved));
    return true;
}

void replay_past(const Disks& disks, Commits& commits, const ReplayOptions& options) {
    std::deque<PastSource> sources = read_past_sources(disks, options);
    if (sources.empty()) fail_to_find(options.process);
    for (const PastSource& source : sources) {
        for (const auto& [position, serial] : source.past->snapshots) commits.add(source.shard, position);
    }
    commits.await(sources.back().shard, sources.back().stretch.chain.end);
    const auto has_failure = [&](const PastSource& source) {
        return options.run_faults && Part(source.shard, source.stretch.chain, commits).uncover_failure(options);
    };
    const auto failing = std::find_if(sources.rbegin(), sources.rend(), has_failure);
    Progress told;
    runtime::Workspace workspace(sources.back().node);
    for (PastSource& source : sources) {
        Chain& chain = source.stretch.chain;
        if (has_birth(chain) && !workspace.bequeathed.contains(source.shard) && !begin_after_birth(source)) continue;
        const Holdings snapshot = source.past->read_snapshot(chain.start);
        chain.snapshot = snapshot.snapshot;
        Part part(source.shard, chain, commits);
        if (failing != sources.rend() && &*failing == &source) part.uncover_failure(options);
        const auto progress = tell_part(part, workspace, options, told, &source != &sources.back());
        if (!progress) return;
        told = *progress;
    }
    fail_to_find(options.process);
}

void replay_alone(Part part, const NodeOptions& node, const ReplayOptions& options) {
    if (options.run_faults) part.uncover_failure(options);
    runtime::Workspace workspace(node);
    tell_part(part, workspace, options, {}, false);
}

}  // namespace

void replay_from_disk(const std::vector<std::filesystem::path>& data_folders, ReplayOptions options) {
    if (!runtime::is_process_name(options.process)) throw std::runtime_error(runtime::explain_bad_name(nullptr, {}));
    const Disks disks = find_disks(data_folders);
    if (!disks.map) fail_to_find(options.process);
    options.numbering = parse_module_hash(disks.map->modules.current);
    Commits commits(disks.folders);
    if (options.at || options.since) return replay_past(disks, commits, options);
    Source best;
    for (const std::filesystem::path& data : disks.folders) {
        if (Source source = read_source(data, options.process); source.end > best.end) best = std::move(source);
    }
    if (best.end == Position{}) fail_to_find(options.process);
    const Chain chain = longest_chain({&best.holdings, 1});
    if (has_birth(chain)) return replay_past(disks, commits, options);
    commits.await(best.shard, chain.end);
    replay_alone({best.shard, chain, commits}, best.node, options);
}

void replay_chain(ShardId id, const Chain& chain, Position committed, const NodeOptions& node,
                  const ReplayOptions& options) {
    Commits commits({});
    commits.add(id, committed);
    replay_alone({id, chain, commits}, node, options);
}

}  // namespace tandem
