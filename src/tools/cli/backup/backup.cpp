#include <fmt/format.h>
#include <sys/utsname.h>

#include <boost/json.hpp>
#include <csignal>

#include "tools/cli/backup/archive.hpp"
#include "tools/cli/backup/commands.hpp"
#include "tools/cli/backup/known_places.hpp"
#include "tools/cli/backup/live_cut.hpp"
#include "tools/cli/moment.hpp"
#include "tools/cli/series/series_writer.hpp"
#include "tools/cli/stores/bucket.hpp"
#include "tools/cli/terminal.hpp"

namespace tandem::cli {
namespace {

using namespace std::chrono_literals;

using StoreCut = std::function<AddedCut(const LiveCut&)>;

// Keeps a place's ledger of erasures up to date, at the cuts that are stored there.
class LedgerUpdater {
public:
    LedgerUpdater(Session& session, const Place& place) : session_(session), place_(place) {}

    // A cut is worth having without it, so a failure is only a remark.
    void after(const LiveCut& live, std::vector<std::string>& remarks) try {
        constexpr Duration renewed_every = 10min;  // That shows a restore how recent it is, and mends damage.
        if (live.erasures() == erasures_ && steady_now() < renew_at_) return;
        store_clusters_ledger(session_, place_, live.cut().origin);
        erasures_ = live.erasures();
        renew_at_ = steady_now() + renewed_every;
        const bool is_telling = telling_others_.valid() && telling_others_.wait_for(0s) != std::future_status::ready;
        if (is_telling || steady_now() < tell_others_at_) return;
        tell_others_at_ = renew_at_;
        telling_others_ = tell_backups_of_all(session_);
    } catch (const std::runtime_error& error) {
        remarks.push_back(
            fmt::format("a restore of an earlier cut may bring back what has been erased lately, since "
                        "the ledger of erasures was not brought up to date: {}",
                        error.what()));
    }

private:
    Session& session_;
    const Place& place_;
    std::vector<std::uint64_t> erasures_;
    Instant renew_at_;
    Instant tell_others_at_;
    std::future<void> telling_others_;  // No cut may wait for another store.
};

AddedCut take_and_store_cut(Session& session, ConnectionPool<rest::Client>& clients, Following following,
                            LedgerUpdater& ledger, const StoreCut& store) {
    constexpr int most_cuts = 3;
    for (int cuts = 1;; ++cuts) {
        try {
            LiveCut live(session, clients, following);
            AddedCut added = store(live);
            live.tell_cluster_it_is_stored();
            ledger.after(live, added.remarks);
            return added;
        } catch (const CutLost&) {
            if (cuts == most_cuts) throw;
        }
    }
}

void report_cut(const Session& session, const std::string& place, const AddedCut& cut) {
    for (const std::string& remark : cut.remarks) complain(remark);
    if (session.wants_json()) {
        return say_json(boost::json::object{{"status", "backed_up"},
                                            {"shards", cut.shards},
                                            {"bytes", cut.bytes},
                                            {"added_bytes", cut.added_bytes},
                                            {"taken", exact_moment_text(cut.taken)}});
    }
    const auto size_text = [](std::uint64_t bytes) {
        return fmt::format("{:.1f} MB", static_cast<double>(bytes) / 1e6);
    };
    say("Backed up {} from {} to {}, which added {}. The cut is of {}.", size_text(cut.bytes),
        count_of(cut.shards, "shard", "shards"), place, size_text(cut.added_bytes), exact_moment_text(cut.taken));
}

AddedCut store_in_archive(const Archive& archive, const std::optional<Manifest>& earlier, const LiveCut& live) {
    const Cut& cut = live.cut();
    const std::size_t shards = cut.ranges.size();
    Manifest manifest{cut.origin, cut.taken, cut.modules, std::vector<Extents>(shards), cut.ranges, live.erasures()};
    std::atomic<std::uint64_t> added = 0;
    side_by_side(shards, [&](std::size_t shard) {
        const Extents none;
        // A pack that is used again keeps its dead items, which may be of a process that has since been erased.
        const bool may_reuse =
            earlier && shard < earlier->shards.size() && earlier->erasures.at(shard) == manifest.erasures.at(shard);
        ShardWriter writer(archive, may_reuse ? earlier->shards[shard] : none);
        cut.read_shard(static_cast<ShardId>(shard), std::bind_front(&ShardWriter::add, &writer));
        manifest.shards[shard] = writer.finish();
        added += writer.written();
    });
    for (const std::string& name : cut.modules) {
        if (!archive.has_module(name)) archive.add_module(name, cut.read_module(name));
    }
    return {cut.taken, shards, manifest.bytes(), added, {}, archive.commit(manifest)};
}

AddedCut back_up_to_folder(Session& session, const std::string& folder, const Place& place) {
    const Archive archive(folder, place.key());
    const os::File lock = archive.open_for_writing();
    const std::optional<Manifest> earlier = archive.earlier_manifest();
    ConnectionPool<rest::Client> clients = clients_of(session);
    LedgerUpdater ledger(session, place);
    return take_and_store_cut(session, clients, {}, ledger, [&](const LiveCut& live) {
        if (earlier && earlier->origin != live.cut().origin) throw AnotherClustersBackup(folder);
        list_series_of(place.store(), live.cut().origin);
        return store_in_archive(archive, earlier, live);
    });
}

AddedCut back_up_to_bucket(Session& session, const Place& place) {
    ObjectStore& store = place.store();
    claim_for_backups(store);  // A mistake then shows before the cluster is troubled.
    const EarlierBackups earlier(store);
    SeriesWriter writer(store, BackupKind::single);
    ConnectionPool<rest::Client> clients = clients_of(session);
    LedgerUpdater ledger(session, place);
    return take_and_store_cut(session, clients, {}, ledger, [&](const LiveCut& live) {
        AddedCut added = writer.add(live.cut());
        require_sound(store, {added.series, added.taken});
        try {
            for (const Series& kept : earlier.drop_for(added.taken)) {
                added.remarks.push_back(fmt::format(
                    "the backup of {} has not been deleted, since another command is using it, or was within the last "
                    "hour. It still has what was erased after it. Back up again later to delete it",
                    exact_moment_text(kept.begun)));
            }
        } catch (const std::runtime_error& error) {
            added.remarks.push_back(fmt::format("earlier backups have not been deleted: {}", error.what()));
        }
        return added;
    });
}

// A restored cluster may tell the backups of the one that it came from, since the operator then says that it is the
// successor.
void store_only_erasures(Session& session, const BackupOptions& options, const Place& place) {
    const std::optional<KnownBackups> known = ask_known_backups(session);
    if (!known) throw std::runtime_error("every box must run 0.7.0 or later for --erasures-only");
    std::optional<std::uint64_t> origin;
    for (const Series& series : list_series(place.store())) origin = series.origin;
    if (!origin && !names_a_bucket(options.place)) {
        if (const std::optional<Manifest> single = Archive(options.place, place.key()).manifest())
            origin = single->origin;
    }
    if (!origin) throw std::runtime_error(options.place + " holds no backup");
    if (origin != known->origin && !stems_from(*known, *origin, place.address(), session.timeout()))
        throw AnotherClustersBackup(options.place);
    if (!store_clusters_ledger(session, place, *origin))
        throw std::runtime_error("some box runs a release before 0.7.0");
    if (session.wants_json()) return say_json(boost::json::object{{"status", "told"}});
    say("No restore from {} will bring back a process that has been erased so far.", options.place);
}

std::string host_name() {
    utsname names{};
    ::uname(&names);
    return std::data(names.nodename);
}

class Follower {
public:
    Follower(Session& session, const Place& place, const BackupOptions& options)
        : session_(session),
          store_(place.store()),
          ledger_(session, place),
          every_(std::chrono::seconds(options.every_seconds)),
          keep_(std::chrono::seconds(options.keep_seconds)),
          writer_(store_, BackupKind::following, keep_) {
        claim_for_backups(store_);
        if (names_a_bucket(options.place)) return;
        if (const std::optional<Manifest> single = Archive(options.place, place.key()).earlier_manifest())
            origin_ = single->origin;
    }

    // It gives up if its first cut fails, which is most likely by a mistake. Later it waits through any trouble.
    [[noreturn]] void run() {
        Instant began = steady_now();
        report_cut(session_, store_.name(), add_cut());
        std::optional<Repeater> pruner;
        if (keep_ != keep_for_ever)
            pruner.emplace(std::min<Duration>(Duration(keep_) / 4, 1min), [this] { delete_old_cuts(); });
        for (Duration gap = every_;;) {
            std::this_thread::sleep_until(began + gap);
            began = steady_now();
            const std::optional<AddedCut> added = try_to_add_cut();
            if (added) report_cut(session_, store_.name(), *added);
            gap = added ? every_ : std::min<Duration>(every_, 2s);
        }
    }

private:
    AddedCut add_cut() {
        AddedCut added = take_and_store_cut(session_, *clients_, {every_, owner_}, ledger_, [&](const LiveCut& live) {
            if (origin_ && *origin_ != live.cut().origin) throw AnotherClustersBackup(store_.name());
            return writer_.add(live.cut());
        });
        latest_ = added.taken;
        return added;
    }

    std::optional<AddedCut> try_to_add_cut() {
        try {
            return add_cut();
        } catch (const AnotherClustersBackup&) {
            throw;
        } catch (const std::runtime_error& error) {
            complain(fmt::format("the last cut is still that of {}: {}", exact_moment_text(latest_), error.what()));
            if (session_.reread_cluster_file()) clients_ = new_clients();
            return std::nullopt;
        }
    }

    [[nodiscard]] std::unique_ptr<ConnectionPool<rest::Client>> new_clients() const {
        // NOLINTNEXTLINE(modernize-make-unique): a pool cannot be moved.
        return std::unique_ptr<ConnectionPool<rest::Client>>(new auto(clients_of(session_)));
    }

    // By the earlier of two clocks, so that one which jumps ahead deletes nothing.
    void delete_old_cuts() {
        try {
            prune(store_, std::min(latest_.load(), local_now()), keep_);
        } catch (const std::runtime_error& error) {
            complain(fmt::format("old cuts have not been deleted: {}", error.what()));
        }
    }

    Session& session_;
    ObjectStore& store_;
    LedgerUpdater ledger_;
    const Duration every_;
    const std::chrono::seconds keep_;
    const CutOwner owner_ = static_cast<CutOwner>(hash64(host_name() + ' ' + store_.name()));
    std::optional<std::uint64_t> origin_;  // Of a single backup in the same folder.
    std::unique_ptr<ConnectionPool<rest::Client>> clients_ = new_clients();
    SeriesWriter writer_;
    std::atomic<WallTime> latest_;
};

}  // namespace

void backup(Session& session, const BackupOptions& options) {
    const Place place(options.place, options.endpoint, options.key_file, session.timeout());
    if (options.erasures_only) return store_only_erasures(session, options, place);
    if (options.follow) {
        // A signal is its ordinary end, and it has nothing to finish.
        for (const int number : {SIGTERM, SIGINT})
            std::signal(number, [](int /*number*/) { std::_Exit(EXIT_SUCCESS); });
        Follower(session, place, options).run();
    }
    report_cut(session, options.place,
               names_a_bucket(options.place) ? back_up_to_bucket(session, place)
                                             : back_up_to_folder(session, options.place, place));
}

}  // namespace tandem::cli
