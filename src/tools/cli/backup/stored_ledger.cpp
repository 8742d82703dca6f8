#include "tools/cli/backup/stored_ledger.hpp"

#include <fmt/format.h>

#include <boost/unordered/unordered_flat_set.hpp>

#include "tools/cli/backup/cut.hpp"
#include "tools/cli/backup/threads.hpp"
#include "tools/cli/series/series.hpp"

namespace tandem::cli {
namespace {

constexpr const char* folder_of_ledgers = "erasures/";
constexpr std::size_t most_pieces = 32;
constexpr std::size_t piece_name_size = 33;  // A draft that a crash has left has a longer one.

// Removes those of `entries` that are in `known`, and those that come a second time.
void drop_repeats(std::vector<LedgerEntry>& entries, std::span<const LedgerEntry> known = {}) {
    boost::unordered_flat_set<std::string> seen;
    for (const LedgerEntry& entry : known) seen.insert(wire::encode(entry));
    std::erase_if(entries, [&](const LedgerEntry& entry) { return !seen.insert(wire::encode(entry)).second; });
}

}  // namespace

void Ledger::merge(Ledger other) {
    whole_until = std::max(whole_until, other.whole_until);
    std::ranges::move(other.entries, std::back_inserter(entries));
}

bool Ledger::lacks_any_of(Ledger other) const {
    drop_repeats(other.entries, entries);
    return !other.entries.empty();
}

std::vector<std::string> StoredLedger::list() const {
    std::vector<std::string> keys;
    for (const ObjectStore::Entry& entry : store_.list(folder_of_ledgers, fmt::format("{:016x}-", origin_))) {
        if (entry.name.size() == piece_name_size) keys.push_back(folder_of_ledgers + entry.name);
    }
    std::ranges::sort(keys);
    return keys;
}

// Another command may merge pieces meanwhile. It stores the new one first, so a second listing has that.
StoredLedger::Pieces StoredLedger::read_pieces() const {
    for (std::vector<std::string> keys = list();;) {
        std::vector<std::optional<Ledger>> read(keys.size());
        side_by_side(keys.size(), [&](std::size_t place) {
            if (const auto bytes = get_sealed_if_readable(store_, keys[place]))
                read[place] = wire::decode<Ledger>(*bytes);
        });
        Pieces pieces{.keys = keys};
        for (std::size_t place = 0; place < keys.size(); ++place) {
            std::optional<Ledger>& piece = read[place];
            piece ? pieces.sound.merge(std::move(*piece)) : pieces.damaged.push_back(keys[place]);
        }
        if (pieces.damaged.empty()) return pieces;
        keys = list();
        if (std::ranges::includes(keys, pieces.damaged)) return pieces;
    }
}

std::optional<Ledger> StoredLedger::read() const {
    Pieces pieces = read_pieces();
    if (!pieces.damaged.empty()) {
        throw std::runtime_error(
            fmt::format("{} in {} is damaged, so nothing tells which processes it says were erased. If the cluster "
                        "still runs, `tandem backup --erasures-only` replaces it. To restore without it, delete it",
                        pieces.damaged.front(), store_.name()));
    }
    if (pieces.keys.empty()) return std::nullopt;
    drop_repeats(pieces.sound.entries);
    return std::move(pieces.sound);
}

void StoredLedger::add(const Ledger& piece) const {
    put_sealed(store_, fmt::format("{}{:016x}-{:016x}", folder_of_ledgers, origin_, random_bits()),
               wire::encode(piece));
}

void StoredLedger::update(const Ledger& whole) const {
    Pieces stored = read_pieces();
    Ledger news = whole;
    drop_repeats(news.entries, stored.sound.entries);
    if (stored.damaged.empty() && stored.keys.size() < most_pieces) return add(news);
    stored.sound.merge(std::move(news));
    drop_repeats(stored.sound.entries);
    add(stored.sound);
    Failures failures;
    side_by_side(stored.keys.size(),
                 [&](std::size_t place) { failures.note_from([&] { store_.remove(stored.keys[place]); }); });
    failures.throw_first();
}

}  // namespace tandem::cli
