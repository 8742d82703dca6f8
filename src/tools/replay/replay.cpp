#include "tools/replay/replay.hpp"

#include <fmt/format.h>

#include "cluster/map/map_codec.hpp"
#include "control/map_journal.hpp"
#include "io/storage/offline.hpp"
#include "runtime/deploy/module_folder.hpp"
#include "runtime/execute/execution.hpp"
#include "runtime/snapshot/snapshot.hpp"
#include "tools/replay/narrator.hpp"

namespace tandem {
namespace {

struct Source {
    ShardId shard = 0;
    NodeOptions node;
    Holdings holdings;
    Position end;
};

Source read_source(const std::filesystem::path& data, std::string_view process) {
    const MapPtr map = decode_map(read_journaled_map(data));
    if (!map) return {};
    const ShardId shard = map->layout().shard_of(process);
    Source source{
        shard,
        {map->first_shard_count(), parse_module_hash(map->modules.first), modules_for_debugging_in(data / "modules")},
        storage::read_holdings(data, shard)};
    source.end = longest_chain({&source.holdings, 1}).end;
    return source;
}

}  // namespace

void replay_from_disk(const std::vector<std::filesystem::path>& data_folders, const ReplayOptions& options) {
    if (!runtime::is_process_name(options.process)) throw std::runtime_error(runtime::explain_bad_name(nullptr, {}));
    Source best;
    for (const std::filesystem::path& data : data_folders) {
        if (Source source = read_source(data, options.process); source.end > best.end) best = std::move(source);
    }
    if (best.end == Position{}) {
        throw std::runtime_error(
            fmt::format("no data folder here holds {0}: run this on one of the boxes that `tandem inspect {0}` lists",
                        options.process));
    }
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
    workspace.observer = &narrator;
    narrator.begin();
    for (const Entry& entry : entries) {
        runtime::Turn turn{shard, workspace, nullptr, parks};
        runtime::execute(turn, entry);
        const std::optional<runtime::Mismatch> cause = turn.finding ? turn.finding->cause : std::nullopt;
        if (cause && (!cause->exact || group_of(cause->process) == group_of(options.process))) {
            throw std::runtime_error(runtime::describe(turn, *cause));
        }
    }
    narrator.end();
}

}  // namespace tandem
