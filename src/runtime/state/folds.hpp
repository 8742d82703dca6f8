// The record of a quiet process, *folded* into the room ahead of its object. The object stays where it is, so folding
// and unfolding run no user code and touch no further memory. Unfolding gives back an equal record, so nothing that
// executing a log yields depends on which are folded (journal/folded-records.md).
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <vector>

#include "base/prefetch.hpp"
#include "runtime/state/process.hpp"

namespace tandem::runtime {

class Folds {
    struct Fields;

public:
    using PatternNumber = std::uint32_t;
    // It owns the object, and has its share in the annex of the process's timers.
    struct Fold {
        void* object = nullptr;
        PatternNumber pattern = 0;

        [[nodiscard]] Fields& fields() const { return static_cast<Fields*>(object)[-1]; }
    };

    Folds() = default;
    Folds(const Folds&) = delete;
    Folds& operator=(const Folds&) = delete;
    ~Folds() = default;

    // Leaves the record empty. It declines if the process is not plain, or has no room, or a number that is too large.
    // A right guess at its pattern spares a search.
    [[nodiscard]] std::optional<Fold> fold(Process& process, PatternNumber likely);
    // Fills a new record, but for its place and its rank among the timers. That ends the fold.
    void unfold(Fold fold, Process& process);

    // Fills a new record in the same way, for as long as this lasts. The fold stays, and must not end meanwhile.
    class Loan {
    public:
        Loan(const Folds& folds, Fold fold, Process& process) : fold_(fold), process_(process) {
            folds.copy(fold, process);
        }
        Loan(const Loan&) = delete;
        Loan& operator=(const Loan&) = delete;
        ~Loan();

    private:
        Fold fold_;
        Process& process_;
    };

    [[nodiscard]] const ProcessType& type_of(Fold fold) const { return *slots_[fold.pattern].pattern.type; }
    [[nodiscard]] std::uint16_t tally_of(Fold fold) const { return slots_[fold.pattern].pattern.tally; }
    [[nodiscard]] static std::uint64_t last_saved_size_of(Fold fold) { return fold.fields().saved_size; }
    static void prefetch_annex_of(Fold fold) { prefetch_lines<2>(fold.fields().annex_address()); }

private:
    static constexpr unsigned time_bits = 53;  // Up to the year 2255.
    static constexpr unsigned age_bits = 20;
    static constexpr unsigned count_bits = 22;
    static constexpr unsigned rate_bits = 4;
    static constexpr unsigned audited_bits = 10;
    static constexpr unsigned address_bits = 44;
    static constexpr unsigned alignment_bits = 3;

    // What is the process's own. A timer's *age* is zero for a free slot, and otherwise counts back from the next id.
    struct Fields {
        [[nodiscard]] TimerSet::Annex* annex_address() const {
            return std::bit_cast<TimerSet::Annex*>(std::uint64_t{annex} << alignment_bits);
        }

        std::uint64_t annex : address_bits;
        std::uint64_t first_age : age_bits;
        std::uint64_t first_due : time_bits;
        std::uint64_t audited_size : audited_bits;
        std::uint64_t has_run : 1;
        std::uint64_t second_due : time_bits;
        std::uint64_t latest_rate : rate_bits;
        std::uint64_t rate_before : rate_bits;
        std::uint64_t last_id;
        std::uint64_t second_age : age_bits;
        std::uint64_t seq : count_bits;
        std::uint64_t events : count_bits;
        InputDigest first_digest;
        InputDigest latest_digest;
        std::uint32_t rate_second;
        std::uint32_t saved_size;
    };
    static_assert(sizeof(Fields) == Instance::fold_bytes);

    // What many have in common.
    struct Pattern {
        const ProcessType* type = nullptr;
        ProducerId producer{};
        OwnerId owner{};
        std::uint16_t tally = 0;
        std::uint8_t audit_shift = 0;
        bool has_limits = false;
        friend bool operator==(const Pattern&, const Pattern&) = default;
    };
    struct Slot {
        Pattern pattern;
        std::uint32_t folds = 0;
    };
    // The index has only numbers, since every process may have a producer of its own.
    struct ByPattern {
        using is_transparent = void;  // NOLINT(readability-identifier-naming)
        using is_avalanching = void;  // NOLINT(readability-identifier-naming)
        [[nodiscard]] ByteView bytes_of(PatternNumber number) const { return bytes_of((*slots)[number].pattern); }
        [[nodiscard]] static ByteView bytes_of(const Pattern& pattern) {
            static_assert(std::has_unique_object_representations_v<Pattern>);
            return {reinterpret_cast<const char*>(&pattern), sizeof pattern};
        }
        std::size_t operator()(const auto& key) const { return hash64(bytes_of(key)); }
        bool operator()(const auto& one, const auto& other) const { return bytes_of(one) == bytes_of(other); }

        const std::vector<Slot>* slots = nullptr;
    };

    void copy(Fold fold, Process& process) const;
    static void disown(Process& process);
    PatternNumber number_of(const Pattern& pattern);

    std::vector<Slot> slots_;
    std::vector<PatternNumber> free_slots_;
    boost::unordered_flat_set<PatternNumber, ByPattern, ByPattern> index_{0, {&slots_}, {&slots_}};
};

}  // namespace tandem::runtime
