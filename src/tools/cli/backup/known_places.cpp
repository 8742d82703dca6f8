#include "tools/cli/backup/known_places.hpp"

#include <fmt/format.h>

#include <boost/json.hpp>
#include <set>

#include "base/hash.hpp"
#include "tools/cli/backup/threads.hpp"
#include "tools/cli/moment.hpp"
#include "tools/cli/stores/bucket.hpp"

namespace tandem::cli {
namespace {

namespace fs = std::filesystem;

constexpr unsigned no_such_route = 404;
constexpr std::size_t most_places_kept = 1024;  // In one place's list.

// Two stores may have buckets of one name.
class PlaceSet {
public:
    bool insert(const BackupPlace& address) { return seen_.emplace(address.place, address.url).second; }

private:
    std::set<std::pair<std::string, std::string>> seen_;
};

// Without its parent, it may be another machine's folder, or one that is not mounted.
bool is_deleted_folder(const BackupPlace& address) {
    std::error_code error;
    return !names_a_bucket(address.place) && fs::is_directory(fs::path(address.place).parent_path(), error) &&
           fs::status(address.place, error).type() == fs::file_type::not_found;
}

// The address is the word of the cluster or of another place. So a bucket is asked only if this command's own
// variables lead there.
std::optional<Place> open_if_reachable(const BackupPlace& address, Duration patience) {
    if (names_a_bucket(address.place) && url_of_bucket(address.place, "") != address.url) return std::nullopt;
    if (!address.key_file.empty() && !fs::is_regular_file(address.key_file)) return std::nullopt;
    return Place(address.place, "", address.key_file, patience);
}

struct Visited {
    BackupPlace address;
    bool has_succeeded = false;
};

// Offers `use` each place that the cluster lists, and each that those lead to, if it can be opened.
std::vector<Visited> visit_places(const KnownBackups& known, Duration patience,
                                  const std::function<bool(const Place&)>& use) {
    PlaceSet seen;
    std::vector<Visited> all;
    for (const BackupPlace& address : known.places) {
        if (seen.insert(address)) all.push_back({address});
    }
    const std::size_t listed = all.size();
    for (std::size_t next = 0; next < all.size(); ++next) {
        try {
            const std::optional<Place> place = open_if_reachable(all[next].address, patience);
            if (!place) continue;
            // A bucket's path that only another place remembers, and that holds nothing, has been deleted.
            if (next >= listed && names_a_bucket(all[next].address.place) && place->store().list("", "").empty()) {
                all.erase(all.begin() + static_cast<std::ptrdiff_t>(next--));
                continue;
            }
            for (const BackupPlace& other : place->other_places()) {
                if (seen.insert(other) && !is_deleted_folder(other)) all.push_back({other});
            }
            all[next].has_succeeded = use(*place);
        } catch (const std::runtime_error&) {
            continue;  // The command that the operator is then told to run says why.
        }
    }
    return all;
}

// `wanted` has the latest first.
void keep_other_places(const Place& place, std::uint64_t origin, std::vector<BackupPlace> wanted) {
    const std::vector<BackupPlace> stored = place.other_places();
    std::ranges::copy(stored, std::back_inserter(wanted));
    PlaceSet seen;
    seen.insert(place.address());
    std::erase_if(wanted,
                  [&](const BackupPlace& address) { return !seen.insert(address) || is_deleted_folder(address); });
    wanted.resize(std::min(wanted.size(), most_places_kept));
    if (wanted != stored || !place.has_places_of(origin)) place.keep_other_places(origin, wanted);
}

// Tells the place that was used before this one of it, and returns that one's list. So a restore of any night leads to
// the later ones, and no deleted night hides an earlier one. It waits for no other store than the one in use.
std::vector<BackupPlace> meet_predecessor(const Place& place, const KnownBackups& known, Duration patience) {
    for (auto address = known.places.rbegin(); address != known.places.rend(); ++address) {
        if (*address == place.address()) break;
        if (!address->url.empty() && address->url != place.address().url) continue;
        std::vector<BackupPlace> its_list;
        try {
            const std::optional<Place> earlier = open_if_reachable(*address, patience);
            if (!earlier || !StoredLedger(earlier->store(), known.origin).exists()) continue;
            its_list = earlier->other_places();
            keep_other_places(*earlier, known.origin, {place.address()});
        } catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch): it may be read-only by now.
        }
        return its_list;
    }
    return {};
}

std::string name_among(const std::vector<Visited>& all, const BackupPlace& address) {
    const auto has_its_name = [&](const Visited& each) { return each.address.place == address.place; };
    return std::ranges::count_if(all, has_its_name) == 1 ? address.place
                                                         : fmt::format("{} at {}", address.place, address.url);
}

}  // namespace

std::optional<KnownBackups> ask_known_backups(Session& session) {
    const rest::Response response = session.client().call({.target = "/v1/backups"});
    if (response.status == no_such_route) return std::nullopt;
    if (!response.ok()) throw std::runtime_error(response.problem());
    const boost::json::value answer = response.json();
    KnownBackups known{count_at(answer, "origin"), moment_at(count_at(answer, "now_ms"))};
    for (const boost::json::value& place : list_at(answer, "places"))
        known.places.push_back({text_at(place, "place"), text_at(place, "url"), text_at(place, "key_file")});
    return known;
}

std::vector<LedgerEntry> fetch_erasures(Session& session, const std::string& query) {
    auto entries = wire::decode<std::vector<LedgerEntry>>(session.change({.target = "/v1/erasures" + query}).body);
    if (!entries) throw std::runtime_error("the cluster's ledger of erasures is malformed");
    return std::move(*entries);
}

bool stems_from(const KnownBackups& known, std::uint64_t origin, const BackupPlace& address, Duration patience) {
    const auto has_its_ledger = [&](const Place& place) { return StoredLedger(place.store(), origin).exists(); };
    return std::ranges::any_of(visit_places(known, patience, has_its_ledger), [&](const Visited& each) {
        return each.has_succeeded || each.address.place == address.place;
    });
}

void list_in_cluster(Session& session, const Place& place) {
    session.ask({"POST", "/v1/backups", wire::encode(place.address()), {{"Content-Type", "application/octet-stream"}}});
}

bool store_clusters_ledger(Session& session, const Place& place, std::uint64_t origin) {
    const std::optional<KnownBackups> known = ask_known_backups(session);
    if (!known) return false;
    Failures failures;
    // Listed first, the place either is told of an erasure or finds it in the ledger.
    if (known->places.empty() || known->places.back() != place.address())
        failures.note_from([&] { list_in_cluster(session, place); });
    // A successor knows nothing of what the backup's own cluster erased after the cut.
    place.update_ledger(origin, {origin == known->origin ? known->now : WallTime{}, fetch_erasures(session)});
    std::vector<BackupPlace> others(known->places.rbegin(), known->places.rend());
    std::ranges::copy(meet_predecessor(place, *known, session.timeout()), std::back_inserter(others));
    keep_other_places(place, known->origin, std::move(others));
    failures.throw_first();
    return true;
}

// Nothing is written to a place that has no ledger of this cluster.
ToldBackups tell_backups_of(Session& session, const std::string& erased_process) {
    const std::optional<KnownBackups> known = ask_known_backups(session);
    if (!known || known->places.empty()) return {};
    const Ledger piece{.entries = fetch_erasures(session, fmt::format("?hash={}", hash64(erased_process)))};
    const std::vector<Visited> all = visit_places(*known, session.timeout(), [&](const Place& place) {
        if (!StoredLedger(place.store(), known->origin).exists()) return false;
        place.add_to_ledger(known->origin, piece);
        return true;
    });
    ToldBackups backups;
    for (const auto& [address, is_told] : all)
        (is_told ? backups.told : backups.untold).push_back(name_among(all, address));
    return backups;
}

std::future<void> tell_backups_of_all(Session& session) {
    constexpr Duration patience = std::chrono::seconds(5);  // For a store that is away. The next backup tries again.
    const std::optional<KnownBackups> known = ask_known_backups(session);
    if (!known || known->places.size() < 2) return {};
    const Ledger whole{known->now, fetch_erasures(session)};
    if (whole.entries.empty()) return {};
    return std::async(std::launch::async, [known = *known, whole, patience] {
        std::ignore = visit_places(known, patience, [&](const Place& place) {
            const std::optional<Ledger> stored = StoredLedger(place.store(), known.origin).read();
            if (stored && stored->lacks_any_of(whole)) place.update_ledger(known.origin, whole);
            return true;
        });
    });
}

}  // namespace tandem::cli
