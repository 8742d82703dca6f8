#include <fmt/chrono.h>
#include <fmt/format.h>

#include <boost/json.hpp>

#include "client/rest/layout_json.hpp"
#include "tools/cli/backup/archive.hpp"
#include "tools/cli/backup/commands.hpp"
#include "tools/cli/backup/live_cut.hpp"
#include "tools/cli/backup/restore_note.hpp"
#include "tools/cli/backup/restored_erasures.hpp"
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

// A cluster is restored only once, so this must show before it is given anything.
void require_protocol_for(const Cut& cut, Protocol of_cluster) {
    if (of_cluster == newest_protocol) return;
    side_by_side(cut.ranges.size(), [&](std::size_t shard) {
        cut.read_shard(static_cast<ShardId>(shard), [&](ByteView bytes) {
            const std::optional<item::Any> item = decode_item(bytes);
            const auto* const least = item ? std::get_if<item::LeastProtocol>(&*item) : nullptr;
            if (least == nullptr || least->protocol <= of_cluster) return;
            throw std::runtime_error(
                fmt::format("the backup needs protocol {}, and this cluster runs {}, so nothing was restored. Run "
                            "`tandem upgrade` first",
                            least->protocol, of_cluster));
        });
    });
}

// The same cut always gives a shard the same bytes, so a restore that broke off can simply be run again.
void send_items(rest::Client& client, const std::string& path, const Cut& cut, ShardId to, Range range,
                PlainId ids_above) {
    bool has_key_basis = false;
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
            const std::optional<item::Any> item = decode_item(bytes);
            if (!item || is_restored_on(*item, range)) unsent.append(bytes);
            has_key_basis |= item && std::holds_alternative<CallKeyBasis>(*item);
            while (unsent.size() >= part_bytes) send_part();
        });
    }
    // An older backup has none. Two restores of it must still give a service that is deployed later the same keys.
    if (!has_key_basis) put_item(unsent, CallKeyBasis{.salt = wire::Fixed64{cut.origin}});
    while (!unsent.empty()) send_part();
    // In a part of its own, since a restore that is run again may send another or none.
    if (ids_above == 0) return;
    put_item(unsent, item::IdsAbove{ids_above});
    send_part();
}

void load_cut(Session& session, const Place& place, const Cut& cut) {
    const auto cluster_time = [&] { return moment_at(count_at(session.status(), "now_ms")); };
    RestoreNote note(place.store(), cluster_time());
    require_protocol_for(cut, static_cast<Protocol>(count_at(session.status(), "protocol")));
    RestoredErasures erasures(session, place, cut);
    const std::string path = fmt::format("/v1/restores/{}", cut.id);
    const json::value begun = session.change({"POST", path, "", {{"Tandem-Obeys-Ledger", "true"}}}).json();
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
            send_items(*clients.borrow(), path, cut, shard, layout.range_of(shard), note.ids_above());
            progress.advance(1);
        });
    }
    const std::time_t taken = std::chrono::system_clock::to_time_t(cut.taken);
    erasures.apply(path);
    json::object ended = session.change({"POST", path + "/end"}).json().as_object();
    note.leave(std::max(cluster_time(), cut.taken));
    // Shards tell the status a moment after they have answered, and until then it would call the restore unfinished.
    const Instant limit = steady_now() + std::chrono::seconds(5);
    while (field(session.status(), "restore") != "held" && steady_now() < limit)
        std::this_thread::sleep_for(std::chrono::milliseconds(50));
    const std::string of_erasures = erasures.finish(ended);
    if (session.wants_json()) return say_json(ended);
    say("Restored the backup of {:%F %T} UTC into {}. Its state can be read, but nothing runs until `tandem release`.",
        fmt::gmtime(taken), count_of(shards, "shard", "shards"));
    say("{}", of_erasures);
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

// The folder's single backup. If its manifest is damaged then its time is unknown, and it may be the one that is wanted
// unless another cut has exactly that time.
std::optional<Manifest> rival_in(const Archive& archive, const std::optional<CutInSeries>& found, WallTime at) try {
    return found && found->taken == at ? std::nullopt : archive.manifest();
} catch (const std::runtime_error& error) {
    if (!found) throw;
    throw std::runtime_error(
        fmt::format("{0}. That single backup may be later than the cut of {1}. To restore that cut, give --at {1}",
                    error.what(), exact_moment_text(found->taken)));
}

}  // namespace

void restore(Session& session, const BackupOptions& options) {
    WallTime at = options.at ? parse_moment(*options.at, local_now()) : WallTime::max();
    const Place place(options.place, options.endpoint, options.key_file, session.timeout());
    ObjectStore& store = place.store();
    const Archive archive(options.place, place.key());
    std::optional<os::File> lock;
    if (!names_a_bucket(options.place)) lock = archive.open_for_reading();
    const std::vector<Series> all = list_series(store);
    if (options.at && says_how_long_ago(*options.at)) at = cluster_time_at(store, all, at);
    const std::optional<CutInSeries> found = find_cut(store, all, at);
    const std::optional<Manifest> single = lock ? rival_in(archive, found, at) : std::nullopt;

    if (single && single->taken <= at && (!found || found->taken < single->taken)) {
        check_whole(archive, *single);
        return load_cut(session, place, archive.cut_of(*single));
    }
    if (!found) throw std::runtime_error(fmt::format("{} holds {}", options.place, why_there_is_no_cut(store, single)));
    // By then there may be a later cut, and a cluster that has begun with one takes no other.
    if (found->series.kind == BackupKind::following)
        fmt::print(stderr, "If this is interrupted, run it again with --at {}\n", exact_moment_text(found->taken));
    load_cut(session, place, fetch_cut(store, *found));
}

void release(Session& session) {
    const rest::Response response = session.change({"POST", "/v1/release"});
    const bool was_held = text_at(response.json(), "status") == "released";
    session.report(response, was_held ? "Released. The cluster is running." : "The cluster is already running.");
    if (field(response.json(), "settled") == false)
        complain(
            "messages were still on their way after 10 s, so a timer may have fired before the news of your inputs "
            "reached its process");
}

}  // namespace tandem::cli
