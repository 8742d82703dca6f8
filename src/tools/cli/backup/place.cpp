#include "tools/cli/backup/place.hpp"

#include <fmt/format.h>

#include "tools/cli/backup/threads.hpp"
#include "tools/cli/series/series.hpp"
#include "tools/cli/stores/bucket.hpp"

namespace tandem::cli {
namespace {

namespace fs = std::filesystem;

constexpr const char* folder_of_places = "places/";

std::string full_path(const fs::path& path) {
    fs::path full = fs::absolute(path).lexically_normal();
    return full.has_filename() ? full : full.parent_path();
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

std::vector<BackupPlace> Place::other_places() const {
    std::vector<BackupPlace> all;
    for (const ObjectStore::Entry& entry : store_->list(folder_of_places, "")) {
        const std::optional<std::string> bytes = get_sealed_if_readable(*store_, folder_of_places + entry.name);
        if (const auto places = bytes ? wire::decode<std::vector<BackupPlace>>(*bytes) : std::nullopt)
            std::ranges::copy(*places, std::back_inserter(all));
    }
    return all;
}

bool Place::has_places_of(std::uint64_t origin) const {
    return !store_->list(folder_of_places, fmt::format("{:016x}", origin)).empty();
}

void Place::keep_other_places(std::uint64_t origin, const std::vector<BackupPlace>& places) const {
    put_sealed(*store_, fmt::format("{}{:016x}", folder_of_places, origin), wire::encode(places));
}

}  // namespace tandem::cli
