#include "tools/cli/series/fetch.hpp"

#include <fmt/format.h>

#include <map>

#include "base/os/file.hpp"
#include "protocol/cut_items.hpp"
#include "tools/cli/backup/progress.hpp"
#include "tools/cli/moment.hpp"
#include "tools/cli/series/pruning.hpp"
#include "tools/cli/terminal.hpp"

namespace tandem::cli {
namespace {

constexpr std::chrono::hours readers_lease{1};
constexpr std::size_t fetches_at_once = 16;

// The streams of all shards, one after another.
struct FetchedStreams {
    os::File file = os::create_unnamed_file(std::filesystem::temp_directory_path() / "tandem-restore");
    std::vector<std::uint64_t> starts{0};  // And where the last one ends.

    void read(ShardId shard, const Cut::UseItem& use) const {
        constexpr std::uint64_t step = std::uint64_t{1} << 20U;
        Buffer partial_item;
        for (std::uint64_t at = starts.at(shard); at < starts.at(shard + 1); at += step) {
            const std::size_t size = std::min(step, starts[shard + 1] - at);
            partial_item.grow(file.read_at(at, {partial_item.reserve(size), size}));
            take_whole_items(partial_item, use);
        }
    }
};

class CutFetcher {
public:
    CutFetcher(ObjectStore& store, const CutInSeries& wanted)
        : store_(store), series_(wanted.series), chain_{{wanted.taken}} {}

    Cut fetch() {
        const WallTime taken = chain_.front().taken;
        const std::string encoded = get(series_.cut_key(taken));
        const StoredCut stored = decode_cut(encoded, taken);
        std::map<std::string, std::string> modules;
        for (const std::string& name : stored.modules) modules[name] = get(series_.module_key(name));
        const auto streams = std::make_shared<FetchedStreams>();
        for (const StreamRecipe& shard : stored.shards) streams->starts.push_back(streams->starts.back() + shard.size);

        std::vector<RecipeComposer> composers = follow_chain(stored.shards.size());
        for (std::size_t shard = 0; shard < composers.size(); ++shard) {
            const std::uint64_t end = plan_copies(composers[shard].finish(), streams->starts[shard]);
            if (end != streams->starts[shard + 1]) fail(series_.cut_key(taken));
        }
        make_copies(*streams);
        side_by_side(stored.shards.size(), [&](std::size_t shard) {
            RunningHash checksum;
            streams->read(static_cast<ShardId>(shard), std::bind_front(&RunningHash::add, &checksum));
            if (wire::Fixed64{checksum.value()} != stored.shards[shard].checksum) fail(series_.cut_key(taken));
        });
        return {.id = hash64(encoded, milliseconds_of(taken)),
                .origin = series_.origin,
                .taken = taken,
                .modules = stored.modules,
                .ranges = stored.ranges,
                .read_shard = std::bind_front(&FetchedStreams::read, streams),
                .read_module = [modules = std::move(modules)](const std::string& name) { return modules.at(name); }};
    }

private:
    struct Link {
        WallTime taken;
        std::uint64_t packs = 0;
    };
    struct Copy {
        std::uint32_t from = 0;  // In the pack.
        std::uint32_t size = 0;
        std::uint64_t to = 0;
    };
    using PackId = std::pair<std::uint32_t, std::uint64_t>;  // A piece's source, and the pack's number.

    [[noreturn]] void fail(const std::string& key) const {
        throw std::runtime_error(
            fmt::format("the cut of {} in {} cannot be used: {} is missing or damaged. An earlier one, chosen with "
                        "--at, may be sound",
                        exact_moment_text(chain_.front().taken), store_.name(), key));
    }

    [[nodiscard]] std::string get(const std::string& key) const {
        if (std::optional<std::string> content = get_sealed(store_, key)) return std::move(*content);
        fail(key);
    }

    [[nodiscard]] StoredCut decode_cut(ByteView encoded, WallTime taken) const {
        std::optional<StoredCut> cut = wire::decode<StoredCut>(encoded);
        if (!cut || cut->ranges.size() != cut->shards.size() || cut->earlier >= taken) fail(series_.cut_key(taken));
        return std::move(*cut);
    }

    // The copies are planned before any pack is fetched, which would never end for a cut that claims petabytes.
    void require_packs_of(const Link& link) const {
        constexpr std::uint64_t quickly_planned = 1000;
        if (link.packs <= quickly_planned) return;
        const std::size_t listed = store_.list(data_folder_of(series_.name()), "pack-").size();
        if (link.packs > listed + quickly_planned) fail(series_.cut_key(link.taken));
    }

    // Back to the series' first cut. Those that are listed before the wanted one are fetched ahead.
    std::vector<RecipeComposer> follow_chain(std::size_t shards) {
        std::vector<RecipeComposer> composers(shards);
        std::vector<WallTime> times = list_cuts(store_, series_);
        std::ranges::reverse(times);
        std::erase_if(times, [&](WallTime time) { return time > chain_.front().taken; });
        Progress progress("Reading cuts", times.size());
        for (std::size_t first = 0; first < times.size(); first += 4 * fetches_at_once) {
            std::vector<std::string> ahead(std::min(4 * fetches_at_once, times.size() - first));
            const auto get_ahead = [&](std::size_t place) {
                ahead[place] = get_sealed(store_, series_.cut_key(times[first + place])).value_or("");
            };
            side_by_side(ahead.size(), get_ahead, fetches_at_once);
            for (std::size_t place = 0; place < ahead.size(); ++place) {
                if (times[first + place] != chain_.back().taken) continue;
                StoredCut cut = decode_cut(ahead[place], chain_.back().taken);
                cut.shards.resize(shards);  // There were fewer before a split.
                for (std::size_t shard = 0; shard < shards; ++shard)
                    composers[shard].add_earlier(std::move(cut.shards[shard].pieces));
                chain_.back().packs = cut.packs;
                require_packs_of(chain_.back());
                if (!cut.earlier) return composers;
                chain_.push_back({*cut.earlier});
            }
            progress.advance(ahead.size());
        }
        fail(series_.cut_key(chain_.back().taken));
    }

    // Returns where the last copy ends.
    std::uint64_t plan_copies(const Pieces& pieces, std::uint64_t to) {
        for (const Piece& piece : pieces) {
            const Link& link = chain_.at(piece.source - Piece::this_cut);
            for (std::uint64_t at = piece.offset; at < piece.offset + piece.size;) {
                if (at / pack_bytes > link.packs) fail(series_.cut_key(link.taken));
                const auto from = static_cast<std::uint32_t>(at % pack_bytes);
                const auto size =
                    static_cast<std::uint32_t>(std::min(pack_bytes - from, piece.offset + piece.size - at));
                copies_[{piece.source, at / pack_bytes}].push_back({from, size, to});
                at += size;
                to += size;
            }
        }
        return to;
    }

    // Each pack is fetched once, whichever shards need it.
    void make_copies(const FetchedStreams& streams) const {
        std::vector<PackId> packs;
        packs.reserve(copies_.size());
        for (const auto& [pack, copies] : copies_) packs.push_back(pack);
        Progress progress("Fetching", streams.starts.back());
        const auto copy_from_pack = [&](std::size_t place) {
            const Link& link = chain_.at(packs[place].first - Piece::this_cut);
            const bool lies_apart = packs[place].second < link.packs;
            const std::string key =
                lies_apart ? series_.pack_key(link.taken, packs[place].second) : series_.cut_key(link.taken);
            const std::string bytes = lies_apart ? get(key) : decode_cut(get(key), link.taken).last_pack;
            for (const Copy& copy : copies_.at(packs[place])) {
                if (copy.from + copy.size > bytes.size()) fail(key);
                streams.file.write_at(copy.to, ByteView(bytes).substr(copy.from, copy.size));
                progress.advance(copy.size);
            }
        };
        side_by_side(packs.size(), copy_from_pack, fetches_at_once);
    }

    ObjectStore& store_;
    const Series series_;
    std::vector<Link> chain_;  // From the wanted cut back.
    std::map<PackId, std::vector<Copy>> copies_;
};

}  // namespace

Cut fetch_cut(ObjectStore& store, const CutInSeries& wanted) {
    std::optional<Pin> pin;
    try {
        pin.emplace(store, wanted.series, readers_lease);
    } catch (const std::runtime_error& error) {
        complain(fmt::format("going on, though nothing keeps this cut from being deleted meanwhile: {}", error.what()));
    }
    if (store.get(wanted.series.deletion_key())) {
        throw std::runtime_error(
            fmt::format("the cut of {} has just been deleted from {}", exact_moment_text(wanted.taken), store.name()));
    }
    return CutFetcher(store, wanted).fetch();
}

}  // namespace tandem::cli
