#include <fmt/chrono.h>
#include <fmt/format.h>

#include <boost/json.hpp>

#include "client/rest/layout_json.hpp"
#include "tools/cli/backup/archive.hpp"
#include "tools/cli/backup/commands.hpp"
#include "tools/cli/backup/live_cut.hpp"
#include "tools/cli/moment.hpp"
#include "tools/cli/series/fetch.hpp"
#include "tools/cli/stores/bucket.hpp"
#include "tools/cli/terminal.hpp"

namespace tandem::cli {
namespace {

namespace json = boost::json;

constexpr std::size_t part_bytes = std::size_t{512} << 10U;

const std::map<std::string, std::string> as_octets{{"Content-Type", "application/octet-stream"}};

void check_whole(const Archive& archive, const Manifest& manifest) {
    for (const std::string& name : manifest.modules) std::ignore = archive.module(name);
    Progress progress("Checking", manifest.bytes());
    side_by_side(manifest.shards.size(), [&](std::size_t shard) {
        archive.read(manifest.shards[shard], [](ByteView /*item*/) {});
        progress.advance(bytes_of(manifest.shards[shard]));
    });
}

// The same cut always gives a shard the same bytes, so a restore that broke off can simply be run again.
void send_items(rest::Client& client, const std::string& path, const Cut& cut, ShardId to, Range range) {
    Buffer unsent;
    std::uint64_t offset = 0;
    const auto send_part = [&] {
        const ByteView part = unsent.view().substr(0, part_bytes);
        client.ask({"PUT", fmt::format("{}/{}?offset={}", path, to, offset), std::string(part), as_octets});
        offset += part.size();
        unsent.consume(part.size());
    };
    for (ShardId from = 0; from < cut.ranges.size(); ++from) {
        if (!cut.ranges[from].overlaps(range)) continue;
        cut.read_shard(from, [&](ByteView bytes) {
            // The shard refuses one that is malformed.
            if (const auto item = decode_item(bytes); !item || is_restored_on(*item, range)) unsent.append(bytes);
            while (unsent.size() >= part_bytes) send_part();
        });
    }
    if (!unsent.empty()) send_part();
}

void load_cut(Session& session, const Cut& cut) {
    const std::string path = fmt::format("/v1/restores/{}", cut.id);
    const json::value begun = session.change({"POST", path}).json();
    const auto shards = static_cast<std::uint32_t>(count_at(begun, "shards"));
    const Layout layout = rest::layout_from(shards, begun.at("splits"));
    if (field(begun, "has_parts") != true) {
        // Each in turn, since kept records, timers and mail may be of any of them.
        for (const std::string& name : cut.modules)
            session.change({"POST", path + "/modules", cut.read_module(name), as_octets});
    }
    {
        Progress progress("Restoring", shards);
        ConnectionPool<rest::Client> clients = clients_of(session);
        side_by_side(shards, [&](std::size_t number) {
            const auto shard = static_cast<ShardId>(number);
            send_items(*clients.borrow(), path, cut, shard, layout.range_of(shard));
            progress.advance(1);
        });
    }
    const std::time_t taken = std::chrono::system_clock::to_time_t(cut.taken);
    const rest::Response ended = session.change({"POST", path + "/end"});
    // Shards tell the status a moment after they have answered, and until then it would call the restore unfinished.
    const Instant limit = steady_now() + std::chrono::seconds(5);
    while (field(session.status(), "restore") != "held" && steady_now() < limit)
        std::this_thread::sleep_for(std::chrono::milliseconds(50));
    session.report(ended,
                   fmt::format("Restored the backup of {:%F %T} UTC into {}. Its state can be read, but nothing runs "
                               "until `tandem release`.",
                               fmt::gmtime(taken), count_of(shards, "shard", "shards")));
}

std::string why_there_is_no_cut(ObjectStore& store, const std::optional<Manifest>& single) {
    WallTime first = single ? single->taken : WallTime::max();
    for (const Series& series : list_series(store)) {
        if (series.begun >= first) break;
        for (const WallTime taken : list_cuts(store, series)) first = std::min(first, taken);
    }
    if (first == WallTime::max()) return is_claimed_for_backups(store) ? "an unfinished backup" : "no backup";
    return "no cut that is so old. Its first is of " +
           exact_moment_text(std::chrono::ceil<std::chrono::milliseconds>(first));
}

}  // namespace

void restore(Session& session, const BackupOptions& options) {
    const WallTime at = options.at ? parse_moment(*options.at, local_now()) : WallTime::max();
    const std::unique_ptr<ObjectStore> store = open_place(options.place, options.endpoint, session.timeout());
    const Archive archive(options.place);
    std::optional<os::File> lock;
    if (!names_a_bucket(options.place)) lock = archive.open_for_reading();
    const std::optional<Manifest> single = lock ? archive.manifest() : std::nullopt;
    const std::optional<CutInSeries> found = find_cut(*store, list_series(*store), at);

    if (single && single->taken <= at && (!found || found->taken < single->taken)) {
        check_whole(archive, *single);
        return load_cut(session, archive.cut_of(*single));
    }
    if (!found)
        throw std::runtime_error(fmt::format("{} holds {}", options.place, why_there_is_no_cut(*store, single)));
    // By then there may be a later cut, and a cluster that has begun with one takes no other.
    if (found->series.kind == BackupKind::following)
        fmt::print(stderr, "If this is interrupted, run it again with --at {}\n", exact_moment_text(found->taken));
    load_cut(session, fetch_cut(*store, *found));
}

void release(Session& session) {
    const rest::Response response = session.change({"POST", "/v1/release"});
    const bool was_held = text_at(response.json(), "status") == "released";
    session.report(response, was_held ? "Released. The cluster is running." : "The cluster is already running.");
}

}  // namespace tandem::cli
