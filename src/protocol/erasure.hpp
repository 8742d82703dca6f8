// What the map and a lane's disk say to each other about erased processes (journal/erasing.md).
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/ids.hpp"
#include "base/wire.hpp"

namespace tandem {

// The version of the map in which an erasure was asked for.
using ErasureNumber = std::uint64_t;

// A shard's entries through that one, and its earlier snapshots, may hold something of an erased process.
struct Erasure {
    ShardId shard = 0;
    Position through;
    ErasureNumber number = 0;
    friend bool operator==(const Erasure&, const Erasure&) = default;
};

// Where a log has an erasure. A child's id is above its parent's, so these rise in the order in which they befell any
// one process, through all splits.
struct ErasureMark {
    ShardId shard = 0;
    Position at;
    friend auto operator<=>(const ErasureMark&, const ErasureMark&) = default;
};

// Enough to erase a process again, without its name.
struct ErasedProcess {
    wire::Fixed64 hash{};  // Of the name.
    Point point = 0;
    ErasureMark mark;  // In the shard that owned it.

    // A restore has brought it, for the gateways to guard. It lies before all logs, so no recovery can undo it.
    [[nodiscard]] bool is_only_a_name() const { return point == 0 && mark == ErasureMark{}; }
    friend bool operator==(const ErasedProcess&, const ErasedProcess&) = default;
};

// The map lists at least so many of the latest.
inline constexpr std::size_t erasures_always_listed = 256;

// How far a producer had come at an erased process.
struct ErasedNumbering {
    wire::Fixed64 producer{};  // A ProducerId.
    std::uint64_t seq = 0;
    std::uint32_t first_digest = 0;
    friend bool operator==(const ErasedNumbering&, const ErasedNumbering&) = default;
};

// What a shard needs to know an erasure's repeat, and to give it the first answer.
struct ErasureKey {
    wire::Fixed64 once{};  // As in request::Erase: a hash, and never the client's text.
    WallTime used_at;
    bool was_running = false;
    bool is_bare = false;  // As in request::Guarded.
    friend bool operator==(const ErasureKey&, const ErasureKey&) = default;
};

// A cut that is taken within so long after an erasure has its key. That is half of a key's life.
inline constexpr Duration erasure_shows_in_backups_for = std::chrono::hours(12);

// What stays of an erased process, so that no repeat of an input brings it back, and no repeat of the erasure ends a
// later life.
struct Remains {
    static constexpr std::size_t most_producers = 1000;

    std::string name;
    std::vector<ErasedNumbering> producers;
    std::optional<ErasureKey> key;  // An erasure from before 0.6.1 has none.

    [[nodiscard]] bool empty() const { return producers.empty() && !key; }
    friend bool operator==(const Remains&, const Remains&) = default;
};

struct LedgerEntry {
    ErasedProcess process;
    Remains remains;
    friend bool operator==(const LedgerEntry&, const LedgerEntry&) = default;
};

// The first of them, as many as suit one frame.
inline std::span<const LedgerEntry> first_page_of(std::span<const LedgerEntry> entries) {
    constexpr std::size_t most_bytes = std::size_t{256} << 10U;
    std::size_t count = 0;
    for (std::size_t bytes = 0; count < entries.size() && bytes < most_bytes; ++count)
        bytes += wire::encode(entries[count]).size();
    return entries.first(count);
}

// All that the cluster has ever erased, or nothing if that is not known yet.
using AllErasures = std::optional<std::vector<LedgerEntry>>;
using OnErasures = std::function<void(AllErasures)>;

}  // namespace tandem
