// A shard's process records, by name and in a list. The list's order follows from the log alone, so snapshots and
// deploys may go by it; the index's order is never seen.
// The index is not a library's because a lookup must come apart into steps, so that many can wait for memory at once.
#pragma once

#include <bit>
#include <boost/container/small_vector.hpp>
#include <vector>

#include "runtime/process.hpp"

namespace tandem::runtime {

class ProcessTable {
public:
    [[nodiscard]] Process* find(std::string_view name) const {
        const std::uint64_t hash = hash64(name);
        return probe(hash, [&](const Process& process) { return same_bytes(process.name, name); });
    }
    Process& find_or_add(std::string_view name) {
        Process* const process = find(name);
        return process != nullptr ? *process : add(name);
    }

    // The steps of a lookup, for prefetching. `guess` reads no record, and so may be wrong.
    [[nodiscard]] const void* first_slot(std::uint64_t hash) const { return &slots_[hash & mask()]; }
    [[nodiscard]] const Process* guess(std::uint64_t hash) const {
        return probe(hash, [](const Process& /*process*/) { return true; });
    }

    // Frees the parts of the record that hold nothing, and the record itself if that is all of them.
    void tidy(Process& process) {
        if (process.ties || !process.instance) tidy_rare(process);
    }

    [[nodiscard]] const std::vector<std::unique_ptr<Process>>& all() const { return all_; }

    // Calls `change(process)` for each one and then tidies it.
    template <class Change>
    void change_each(Change&& change) {
        for (std::size_t place = all_.size(); place-- > 0;) {  // Backwards, since a removal moves the last one.
            Process& process = *all_[place];
            change(process);
            tidy(process);
        }
    }

private:
    // A record's address, which needs 48 bits, and 16 of its name's hash. Not the top 16: those chose the shard.
    class Slot {
    public:
        Slot() = default;
        Slot(std::uint64_t hash, Process* process) : bits_(tag_of(hash) | std::bit_cast<std::uint64_t>(process)) {}

        [[nodiscard]] bool is_free() const { return bits_ == 0; }
        [[nodiscard]] bool may_have(std::uint64_t hash) const { return (bits_ & tag_bits) == tag_of(hash); }
        [[nodiscard]] Process* process() const { return std::bit_cast<Process*>(bits_ & ~tag_bits); }

    private:
        static constexpr std::uint64_t tag_bits = ~std::uint64_t{0} << 48U;
        static std::uint64_t tag_of(std::uint64_t hash) { return (hash << 24U) & tag_bits; }

        std::uint64_t bits_ = 0;
    };

    [[nodiscard]] std::size_t mask() const { return slots_.size() - 1; }

    template <class Matches>
    Process* probe(std::uint64_t hash, Matches&& matches) const {
        for (std::size_t at = hash & mask(); !slots_[at].is_free(); at = (at + 1) & mask()) {
            if (slots_[at].may_have(hash) && matches(*slots_[at].process())) return slots_[at].process();
        }
        return nullptr;
    }

    Process& add(std::string_view name);
    void index(Process& process);
    void unindex(const Process& process);
    void tidy_rare(Process& process);

    static constexpr std::size_t fewest_slots = 256;

    std::vector<std::unique_ptr<Process>> all_;
    // Linear probing. A power of two of them, at most three quarters full.
    boost::container::small_vector<Slot, fewest_slots> slots_{fewest_slots};
};

}  // namespace tandem::runtime
