#include "tools/replay/replay.hpp"

#include <fmt/format.h>

#include <deque>

#include "cluster/map/map_codec.hpp"
#include "control/map_journal.hpp"
#include "io/storage/offline.hpp"
#include "replication/log/transcripts.hpp"
#include "runtime/deploy/module_folder.hpp"
#include "runtime/execute/execution.hpp"
#include "runtime/snapshot/snapshot.hpp"
#include "runtime/split/half.hpp"
#include "tools/replay/narrator.hpp"
#include "tools/replay/past.hpp"

namespace tandem {
namespace {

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
    std::unique_ptr<storage::Past> past;
    Stretch stretch;
};

std::optional<PastSource> best_past_of(ShardId shard, const Map& map, const std::vector<std::filesystem::path>& folders,
                                       const ReplayOptions& options, WallTime until) {
    std::optional<PastSource> best;
    for (const std::filesystem::path& data : folders) {
        auto past = std::make_unique<storage::Past>(storage::read_past(data, shard, map.lane_of(shard)));
        const auto time_of = [&](Position at) { return runtime::time_of_snapshot(past->read_snapshot(at).snapshot); };
        auto stretch = find_stretch(*past, options.since.value_or(WallTime{}), until, time_of);
        if (stretch && (!best || stretch->is_better_than(best->stretch))) {
            best = {shard, node_for(data, map), std::move(past), std::move(*stretch)};
        }
    }
    return best;
}

// Before its shard was split off, the process lived in that one's parent. Returns those shards' logs, the oldest first.
std::deque<PastSource> read_past_sources(const std::vector<std::filesystem::path>& folders,
                                         const ReplayOptions& options) {
    MapPtr map;
    std::vector<std::filesystem::path> with_map;
    for (const std::filesystem::path& data : folders) {
        const MapPtr own = decode_map(read_journaled_map(data));
        if (own) with_map.push_back(data);
        if (own && (!map || own->version > map->version)) map = own;
    }
    std::deque<PastSource> sources;
    if (!map) return sources;
    std::optional<PastSource> nearest;
    WallTime until = options.at.value_or(std::chrono::floor<Duration>(std::chrono::system_clock::now()));
    for (ShardId shard = map->layout().shard_of(options.process);;) {
        std::optional<PastSource> source = best_past_of(shard, *map, with_map, options, until);
        if (source && source->stretch.begins <= options.at.value_or(WallTime::max())) {
            until = source->stretch.begins;
            sources.push_front(std::move(*source));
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

// Tells the part of the story that lies in one shard's log. If `has_heir`, a later shard's may follow.
// Returns nothing once the story has ended.
std::optional<Progress> tell_part(ShardId id, const Chain& chain, runtime::Workspace& workspace,
                                  const ReplayOptions& options, Progress earlier, bool has_heir) {
    std::vector<Entry> entries;
    std::vector<event::Park> parks;
    Transcripts transcripts(chain.start.index);  // They have the failures that the primary undid on the spot.
    for (const ByteView bytes : chain.entries) {
        entries.push_back(wire::decode<Entry>(bytes).value());
        if (options.run_faults) continue;
        if (auto park = park_in(entries.back())) parks.push_back(std::move(*park));
        transcripts.read(entries.back());
    }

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
    Narrator narrator(options, shard, workspace.programs, earlier.events);
    const auto begin_to_tell = [&] {
        if (std::exchange(workspace.observer, &narrator) == nullptr && !goes_on) narrator.begin();
    };
    require_reach(chain.start == Position{} && !entries.empty() ? entries.front().time : shard.now, options);
    for (const Entry& entry : entries) {
        const bool was_here = owner() == id;
        // While the process moves, nothing happens to it, so its state on arrival is also that at the time asked for.
        if (options.at && entry.time > *options.at && (was_here || !goes_on)) break;
        if (was_here && entry.time >= options.since.value_or(WallTime{})) begin_to_tell();
        if (workspace.observer != nullptr) narrator.notice_deploy();
        runtime::Turn turn{shard, workspace, nullptr, parks};
        Buffer pieces;
        if (entry.position.index <= transcripts.logged_through())
            turn.transcript = transcripts.logged(entry.position.index, pieces);
        runtime::execute(turn, entry);
        const std::optional<runtime::Mismatch> cause = turn.finding ? turn.finding->cause : std::nullopt;
        if (cause && (!cause->exact || group_of(cause->process) == group_of(options.process))) {
            throw std::runtime_error(runtime::describe(turn, *cause));
        }
        if (was_here && owner() != id) break;
    }
    if (const auto half = shard.splitting ? shard.splitting->half : nullptr) workspace.bequeathed[half->child] = half;
    // An heir's log begins a little before the split, so the time asked for may still lie in this one.
    const bool log_goes_on = options.at && !entries.empty() && entries.back().time > *options.at;
    if (has_heir && !(log_goes_on && owner() == id)) {
        return Progress{narrator.events(), workspace.observer == nullptr ? std::nullopt : std::optional(owner())};
    }
    if (owner() != id) {
        throw std::runtime_error(fmt::format("{} was then in another shard, whose log is not here", options.process));
    }
    begin_to_tell();
    narrator.notice_deploy();
    narrator.end(log_goes_on);
    return std::nullopt;
}

// Such a log can be replayed only with the half that its parent's log yields.
bool has_birth(const Chain& chain) {
    return std::ranges::any_of(chain.entries,
                               [](ByteView bytes) { return inherit_in(wire::Reader(bytes).get<Entry>()).has_value(); });
}

void begin_after_birth(PastSource& source, const ReplayOptions& options) {
    Chain& chain = source.stretch.chain;
    bool is_born = false;
    const auto saved = std::ranges::find_if(chain.entries, [&](ByteView bytes) {
        const auto entry = wire::Reader(bytes).get<Entry>();
        is_born = is_born || inherit_in(entry);
        return is_born && source.past->snapshots.contains(entry.position);
    });
    if (saved == chain.entries.end()) fail_to_find(options.process);
    chain.start = wire::Reader(*saved).get<Entry>().position;
    chain.entries.erase(chain.entries.begin(), std::next(saved));
}

void replay_past(const std::vector<std::filesystem::path>& folders, const ReplayOptions& options) {
    std::deque<PastSource> sources = read_past_sources(folders, options);
    if (sources.empty()) fail_to_find(options.process);
    Progress told;
    runtime::Workspace workspace(sources.back().node);
    for (PastSource& source : sources) {
        Chain& chain = source.stretch.chain;
        if (has_birth(chain) && !workspace.bequeathed.contains(source.shard)) begin_after_birth(source, options);
        const Holdings snapshot = source.past->read_snapshot(chain.start);
        chain.snapshot = snapshot.snapshot;
        const auto progress = tell_part(source.shard, chain, workspace, options, told, &source != &sources.back());
        if (!progress) return;
        told = *progress;
    }
}

}  // namespace

void replay_from_disk(const std::vector<std::filesystem::path>& data_folders, const ReplayOptions& options) {
    if (!runtime::is_process_name(options.process)) throw std::runtime_error(runtime::explain_bad_name(nullptr, {}));
    if (options.at || options.since) return replay_past(data_folders, options);
    Source best;
    for (const std::filesystem::path& data : data_folders) {
        if (Source source = read_source(data, options.process); source.end > best.end) best = std::move(source);
    }
    if (best.end == Position{}) fail_to_find(options.process);
    const Chain chain = longest_chain({&best.holdings, 1});
    has_birth(chain) ? replay_past(data_folders, options) : replay_chain(best.shard, chain, best.node, options);
}

void replay_chain(ShardId id, const Chain& chain, const NodeOptions& node, const ReplayOptions& options) {
    runtime::Workspace workspace(node);
    tell_part(id, chain, workspace, options, {}, false);
}

}  // namespace tandem
