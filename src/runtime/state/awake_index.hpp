// Finds the processes that are awake by their names. Its order is never seen. It is not a library's because a lookup
// must come apart into steps, so that many can wait for memory at once.
#pragma once

#include <boost/container/small_vector.hpp>

#include "base/prefetch.hpp"
#include "runtime/state/process.hpp"

namespace tandem::runtime {

class AwakeIndex {
public:
    [[nodiscard]] std::size_t size() const { return count_; }
    [[nodiscard]] std::size_t slots() const { return slots_.size(); }

    // `hash` is the name's hash64.
    [[nodiscard]] Process* find(std::string_view name, std::uint64_t hash) const {
        for (std::size_t at = hash & mask(); !slots_[at].is_free(); at = (at + 1) & mask()) {
            if (slots_[at].may_have(hash) && same_bytes(slots_[at].process()->name, name)) return slots_[at].process();
        }
        return nullptr;
    }

    // The steps of a lookup, for prefetching. The second returns a slot, which may be the wrong one, or become so.
    void prefetch_slot(std::uint64_t hash) const { prefetch_lines<1>(&slots_[hash & mask()]); }
    [[nodiscard]] std::size_t prefetch_process(std::uint64_t hash) const {
        const std::size_t at = likely_slot(hash);
        prefetch_lines<sizeof(Process) / cache_line + 1>(slots_[at].process());
        return at;
    }
    [[nodiscard]] bool may_have(std::uint64_t hash) const { return !slots_[likely_slot(hash)].is_free(); }
    // Any number names a slot. Null if that is free.
    [[nodiscard, gnu::always_inline]] Process* in(std::size_t slot) const { return slots_[slot & mask()].process(); }

    void insert(Process& process);
    void erase(const Process& process);

private:
    // An address, which needs 48 bits, and 16 of its name's hash. Not the top 16: those chose the shard.
    class Slot {
    public:
        Slot() = default;
        Slot(std::uint64_t hash, Process* process) : bits_(tag_of(hash) | reinterpret_cast<std::uint64_t>(process)) {}

        [[nodiscard]] bool is_free() const { return bits_ == 0; }
        [[nodiscard]] bool may_have(std::uint64_t hash) const { return (bits_ & tag_bits) == tag_of(hash); }
        [[nodiscard]] Process* process() const { return reinterpret_cast<Process*>(bits_ & ~tag_bits); }

    private:
        static constexpr std::uint64_t tag_bits = ~std::uint64_t{0} << 48U;
        static std::uint64_t tag_of(std::uint64_t hash) { return (hash << 24U) & tag_bits; }

        std::uint64_t bits_ = 0;
    };

    static constexpr std::size_t fewest_slots = 128;

    [[nodiscard]] std::size_t mask() const { return slots_.size() - 1; }
    [[nodiscard]] std::size_t likely_slot(std::uint64_t hash) const {
        std::size_t at = hash & mask();
        while (!slots_[at].may_have(hash) && !slots_[at].is_free()) at = (at + 1) & mask();
        return at;
    }
    void put(Process& process);
    void resize(std::size_t slots);

    // Linear probing. A power of two of them.
    boost::container::small_vector<Slot, fewest_slots> slots_{fewest_slots};
    std::size_t count_ = 0;
};

}  // namespace tandem::runtime
