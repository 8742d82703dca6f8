#include "tools/replay/replay.hpp"

#include <fmt/format.h>

#include "cluster/map/map_codec.hpp"
#include "control/map_journal.hpp"
#include "io/storage/offline.hpp"
#include "runtime/deploy/module_folder.hpp"
#include "runtime/execute/execution.hpp"
#include "runtime/snapshot/snapshot.hpp"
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
                                       const ReplayOptions& options) {
    const WallTime until = options.at.value_or(std::chrono::floor<Duration>(std::chrono::system_clock::now()));
    std::optional<PastSource> best;
    for (const std::filesystem::path& data : folders) {
        auto past = std::make_unique<storage::Past>(storage::read_past(data, shard));
        auto stretch = find_stretch(*past, options.since.value_or(WallTime{}), until);
        if (stretch && (!best || stretch->is_better_than(best->stretch))) {
            best = {shard, node_for(data, map), std::move(past), std::move(*stretch)};
        }
    }
    return best;
}

// Before its shard was split off, the process lived in that one's parent.
std::optional<PastSource> read_past_source(const std::vector<std::filesystem::path>& folders,
                                           const ReplayOptions& options) {
    MapPtr map;
    std::vector<std::filesystem::path> with_map;
    for (const std::filesystem::path& data : folders) {
        const MapPtr own = decode_map(read_journaled_map(data));
        if (own) with_map.push_back(data);
        if (own && (!map || own->version > map->version)) map = own;
    }
    if (!map) return std::nullopt;
    std::optional<PastSource> nearest;
    for (ShardId shard = map->layout().shard_of(options.process);;) {
        std::optional<PastSource> source = best_past_of(shard, *map, with_map, options);
        if (source && source->stretch.begins <= options.at.value_or(WallTime::max())) return source;
        if (source && (!nearest || source->stretch.begins < nearest->stretch.begins)) nearest = std::move(source);
        if (shard < map->first_shard_count() || !options.at) return nearest;
        shard = map->splits[shard - map->first_shard_count()].parent;
    }
}

[[noreturn]] void fail_to_find(std::string_view process) {
    throw std::runtime_error(fmt::format(
        "no data folder here holds {0}: run this on one of the boxes that `tandem inspect {0}` lists", process));
}

void replay_past(const std::vector<std::filesystem::path>& folders, const ReplayOptions& options) {
    std::optional<PastSource> source = read_past_source(folders, options);
    if (!source) fail_to_find(options.process);
    Chain& chain = source->stretch.chain;
    const Holdings snapshot = source->past->read_snapshot(chain.start);
    chain.snapshot = snapshot.snapshot;
    replay_chain(source->shard, chain, source->node, options);
}

void require_reach(WallTime begins, const ReplayOptions& options) {
    if (begins <= options.at.value_or(WallTime::max())) return;
    throw std::runtime_error(
        fmt::format("here the log of {} reaches back only to {}. Another of its boxes may reach further",
                    options.process, time_text(begins)));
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
    replay_chain(best.shard, longest_chain({&best.holdings, 1}), best.node, options);
}

void replay_chain(ShardId id, const Chain& chain, const NodeOptions& node, const ReplayOptions& options) {
    std::vector<Entry> entries;
    std::vector<event::Park> parks;
    for (const ByteView bytes : chain.entries) {
        entries.push_back(wire::decode<Entry>(bytes).value());
        if (auto park = park_in(entries.back()); park && !options.run_faults) parks.push_back(std::move(*park));
    }

    runtime::Workspace workspace(node);
    runtime::ShardState shard;
    shard.id = id;
    shard.position = chain.start;
    runtime::load_snapshot(shard, chain.snapshot, workspace);

    Narrator narrator(options, shard, workspace.programs);
    const auto begin_to_tell = [&] {
        if (std::exchange(workspace.observer, &narrator) == nullptr) narrator.begin();
    };
    require_reach(chain.start == Position{} && !entries.empty() ? entries.front().time : shard.now, options);
    for (const Entry& entry : entries) {
        if (options.at && entry.time > *options.at) break;
        if (entry.time >= options.since.value_or(WallTime{})) begin_to_tell();
        runtime::Turn turn{shard, workspace, nullptr, parks};
        runtime::execute(turn, entry);
        const std::optional<runtime::Mismatch> cause = turn.finding ? turn.finding->cause : std::nullopt;
        if (cause && (!cause->exact || group_of(cause->process) == group_of(options.process))) {
            throw std::runtime_error(runtime::describe(turn, *cause));
        }
    }
    if (runtime::layout_of(shard, workspace).shard_of(options.process) != id && options.at) {
        throw std::runtime_error(fmt::format("{} was then in another shard, whose log is not here", options.process));
    }
    begin_to_tell();
    narrator.end(options.at && !entries.empty() && entries.back().time > *options.at);
}

}  // namespace tandem
