// The objects of a series of cuts, as a restore reads them.
#include <ranges>

#include "buckets/memory_store.hpp"
#include "module/module_file.hpp"
#include "targets.hpp"
#include "tools/cli/series/fetch.hpp"
#include "tools/cli/series/series_writer.hpp"

namespace tandem::fuzz {
namespace {

// Two cuts, of which the second builds on the first.
struct SampleSeries {
    SampleSeries() {
        cli::SeriesWriter writer(store, cli::BackupKind::following);
        for (const std::size_t shards : {1, 2}) {
            const auto read_shard = [&](ShardId /*any*/, const cli::Cut::UseItem& use) {
                for (const char* const item : {"same", shards == 1 ? "old" : "new", "end"})
                    use(wire::encode(ByteView(item)));
            };
            last.taken = writer
                             .add({.taken = WallTime(std::chrono::seconds(shards)),
                                   .modules = {module_hash("code")},
                                   .ranges = std::vector<Range>(shards),
                                   .read_shard = read_shard,
                                   .read_module = [](const std::string& /*name*/) { return "code"; }})
                             .taken;
        }
        last.series = cli::list_series(store).at(0);
    }

    [[nodiscard]] std::string last_key() const { return last.series.cut_key(last.taken); }

    cli::MemoryStore store;
    cli::CutInSeries last;
};

// The input is the second cut, before it is compressed and sealed.
bool series_cut(ByteView input) try {
    static SampleSeries sample;
    cli::put_sealed(sample.store, sample.last_key(), input);
    const cli::Cut cut = cli::fetch_cut(sample.store, sample.last);
    for (ShardId shard = 0; shard < cut.ranges.size(); ++shard)
        cut.read_shard(shard, [](ByteView item) { TANDEM_CHECK(wire::decode<ByteView>(item).has_value()); });
    for (const std::string& name : cut.modules) TANDEM_CHECK(cut.read_module(name) == "code");
    return true;
} catch (const std::runtime_error&) {
    return false;
}

Seeds series_cut_seeds() {
    SampleSeries sample;
    return {cli::get_sealed(sample.store, sample.last_key()).value()};
}

// The input is the keys of a store, one to a line. Pruning leaves the cut that a restore to its horizon would choose.
bool series_keys(ByteView input) {
    cli::MemoryStore store;
    for (const auto line : std::views::split(input, '\n')) {
        const std::string key(line.begin(), line.end());
        // A series with a --keep of its own has another horizon.
        if (key.find("/keep-") == std::string::npos) cli::put_sealed(store, key, wire::encode(cli::StoredCut{}));
    }
    const std::chrono::seconds keep(1);
    const WallTime horizon(std::chrono::seconds(6));
    const auto chosen = cli::find_cut(store, cli::list_series(store), horizon);
    const bool had_key = chosen && store.get(chosen->series.key());  // A restore of 0.6.0 needs it.
    cli::drop_unfinished_series(store);
    cli::prune(store, horizon + keep, keep);
    TANDEM_CHECK(!chosen ||
                 (!store.get(chosen->series.deletion_key()) && store.get(chosen->series.cut_key(chosen->taken))));
    TANDEM_CHECK(!chosen || !had_key || store.get(chosen->series.key()));
    return chosen.has_value();
}

Seeds series_key_seeds() {
    Seeds seeds;
    std::string keys;
    for (const std::uint64_t second : {1, 5}) {
        const cli::Series series{WallTime(std::chrono::seconds(second)), 7, second, cli::BackupKind::following};
        keys += series.key() + '\n' + series.cut_key(series.begun) + "\npins/" + series.name() + "+60+1\n";
        seeds.push_back(keys);
    }
    return seeds;
}

}  // namespace

std::vector<Target> series_targets() {
    return {{"series_cut", series_cut, series_cut_seeds}, {"series_keys", series_keys, series_key_seeds}};
}

}  // namespace tandem::fuzz
