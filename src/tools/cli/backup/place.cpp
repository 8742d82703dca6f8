#include "tools/cli/backup/place.hpp"

#include <fmt/format.h>

#include <boost/json.hpp>

#include "base/hash.hpp"
#include "tools/cli/backup/threads.hpp"
#include "tools/cli/moment.hpp"
#include "tools/cli/stores/bucket.hpp"

namespace tandem::cli {
namespace {

namespace fs = std::filesystem;

constexpr unsigned no_such_route = 404;

std::string full_path(const fs::path& path) {
    fs::path full = fs::absolute(path).lexically_normal();
    return full.has_filename() ? full : full.parent_path();
}

std::vector<LedgerEntry> fetch_erasures(Session& session, const std::string& query) {
    auto entries = wire::decode<std::vector<LedgerEntry>>(session.change({.target = "/v1/erasures" + query}).body);
    if (!entries) throw std::runtime_error("the cluster's ledger of erasures is malformed");
    return std::move(*entries);
}

// The address is the cluster's word. So a bucket is asked only if this command's own variables lead there, and nothing
// is written to a place that has no ledger of this cluster.
bool add_if_reachable(const BackupPlace& address, std::uint64_t origin, const Ledger& piece, Duration patience) try {
    if (names_a_bucket(address.place) && url_of_bucket(address.place, "") != address.url) return false;
    if (!address.key_file.empty() && !fs::is_regular_file(address.key_file)) return false;
    const Place place(address.place, "", address.key_file, patience);
    if (!StoredLedger(place.store(), origin).exists()) return false;
    place.add_to_ledger(origin, piece);
    return true;
} catch (const std::runtime_error&) {
    return false;  // The command that the operator is then told to run says why.
}

}  // namespace

Place::Place(const std::string& name, const std::string& endpoint, const std::string& key_file, Duration patience)
    : key_(key_file), store_(open_place(name, endpoint, patience)) {
    require_key_of(*store_, key_);
    store_ = with_key(std::move(store_), key_);
    address_ = {.place = names_a_bucket(name) ? name : full_path(name),
                .url = names_a_bucket(name) ? url_of_bucket(name, endpoint) : "",
                .key_file = key_ ? full_path(key_file) : ""};
    // A file that gets a new key must not make the old key's ledger look damaged.
    if (key_ && fs::is_regular_file(key_file) && !address_.key_file.starts_with("/dev/"))
        beside_key_ = with_key(open_folder(fmt::format("{}.erasures/{}", address_.key_file, key_.id())), key_);
}

std::optional<Ledger> Place::read_ledger(std::uint64_t origin) const {
    std::optional<Ledger> own = StoredLedger(*store_, origin).read();
    std::optional<Ledger> other = beside_key_ ? StoredLedger(*beside_key_, origin).read() : std::nullopt;
    if (!own || !other) return own ? own : other;
    own->merge(std::move(*other));
    return own;
}

void Place::write_ledgers(std::uint64_t origin, const std::function<void(const StoredLedger&)>& write) const {
    Failures failures;
    failures.note_from([&] { write(StoredLedger(*store_, origin)); });
    try {
        if (beside_key_) write(StoredLedger(*beside_key_, origin));
    } catch (const WriteDenied&) {  // NOLINT(bugprone-empty-catch): a key is often mounted read-only.
    }
    failures.throw_first();
}

void Place::add_to_ledger(std::uint64_t origin, const Ledger& piece) const {
    write_ledgers(origin, [&](const StoredLedger& ledger) { ledger.add(piece); });
}

void Place::update_ledger(std::uint64_t origin, const Ledger& whole) const {
    write_ledgers(origin, [&](const StoredLedger& ledger) { ledger.update(whole); });
}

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

void list_in_cluster(Session& session, const Place& place) {
    session.ask({"POST", "/v1/backups", wire::encode(place.address()), {{"Content-Type", "application/octet-stream"}}});
}

bool store_clusters_ledger(Session& session, const Place& place, std::uint64_t origin) {
    const std::optional<KnownBackups> known = ask_known_backups(session);
    if (!known) return false;
    // Listed first, the place either is told of an erasure or finds it in the ledger.
    Failures failures;
    if (std::ranges::count(known->places, place.address()) == 0)
        failures.note_from([&] { list_in_cluster(session, place); });
    place.update_ledger(origin, {known->now, fetch_erasures(session, "")});
    failures.throw_first();
    return true;
}

ToldBackups tell_backups_of(Session& session, const std::string& erased_process) {
    const std::optional<KnownBackups> known = ask_known_backups(session);
    if (!known || known->places.empty()) return {};
    const Ledger piece{.entries = fetch_erasures(session, fmt::format("?hash={}", hash64(erased_process)))};
    ToldBackups backups;
    for (const BackupPlace& address : known->places) {
        const bool is_told = add_if_reachable(address, known->origin, piece, session.timeout());
        (is_told ? backups.told : backups.untold).push_back(address.place);
    }
    return backups;
}

}  // namespace tandem::cli
