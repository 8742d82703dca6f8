// A cluster's ledger of erasures, as a backup's place keeps it, so that no restore brings an erased process back.
//
//   erasures/ORIGIN-RANDOM  A piece, which never changes. The ledger is all the pieces together.
//
// So any number of commands may add to it at once, and pieces can be copied from one place into another.
// Every function throws std::runtime_error, saying what is wrong.
#pragma once

#include <span>

#include "protocol/erasure.hpp"
#include "tools/cli/stores/object_store.hpp"

namespace tandem::cli {

struct Ledger {
    WallTime whole_until;  // It has every erasure whose command had ended by then.
    std::vector<LedgerEntry> entries;

    void merge(Ledger other);
    [[nodiscard]] bool lacks_any_of(Ledger other) const;
};

class StoredLedger {
public:
    StoredLedger(ObjectStore& store, std::uint64_t origin) : store_(store), origin_(origin) {}

    [[nodiscard]] bool exists() const { return !list().empty(); }
    // Empty if there is none. A damaged piece is thrown, since nothing tells which erasures it had.
    [[nodiscard]] std::optional<Ledger> read() const;
    // Stores a piece without a look at the others.
    void add(const Ledger& piece) const;
    // Stores what the place lacks of the cluster's whole ledger, and replaces pieces that are damaged or many.
    void update(const Ledger& whole) const;

private:
    struct Pieces {
        Ledger sound;
        std::vector<std::string> keys;
        std::vector<std::string> damaged;
    };

    [[nodiscard]] std::vector<std::string> list() const;
    [[nodiscard]] Pieces read_pieces() const;

    ObjectStore& store_;
    std::uint64_t origin_;
};

}  // namespace tandem::cli
