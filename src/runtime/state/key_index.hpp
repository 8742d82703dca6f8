// Finds the number of an idempotency key by its hash, for about two bytes of memory a key
// (journal/idempotency-keys.md).
//
// Keys come in order and expire in order, so they are indexed by *generations*, each a hash table with a Bloom filter.
// The table of a full generation goes to the spill, and only its filter stays in memory. Nothing is ever removed from
// one: it goes whole when its last key has. None of this shows in what executing a log yields.
#pragma once

#include <boost/container/small_vector.hpp>
#include <memory>
#include <vector>

#include "base/spill.hpp"
#include "runtime/state/change_watcher.hpp"

namespace tandem::runtime {

// A copy shares what is full, and costs little.
class KeyIndex {
public:
    // Numbers must rise. Nobody who chooses keys may be able to foresee `salt`. Without a spill, all stays in memory.
    void add(std::uint64_t hash, KeyNumber number, std::uint64_t salt, Spill* spill);
    // Highest first: every number that was added with this hash, and seldom another.
    using Candidates = boost::container::small_vector<KeyNumber, 4>;
    [[nodiscard]] Candidates candidates(std::uint64_t hash) const;
    void forget_below(KeyNumber number);
    [[nodiscard]] std::size_t bytes_in_memory() const;

private:
    class Generation;

    std::vector<std::shared_ptr<Generation>> generations_;  // Oldest first. Only the last is not full.
};

}  // namespace tandem::runtime
