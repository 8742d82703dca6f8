// A shard's process records, by name and in a list. The list's order follows from the log alone, so snapshots and
// deploys may go by it; the index's order is never seen, and neither is which of the processes are at rest.
// The index is not a library's because a lookup must come apart into steps, so that many can wait for memory at once.
#pragma once

#include <boost/container/small_vector.hpp>
#include <functional>
#include <span>
#include <vector>

#include "base/layout.hpp"
#include "base/prefetch.hpp"
#include "runtime/state/change_watcher.hpp"
#include "runtime/state/place_set.hpp"
#include "runtime/state/process.hpp"
#include "runtime/state/resting.hpp"

namespace tandem::runtime {

// Whatever it hands out to be changed counts as changed. Snapshots rely on that, so a process that is reached through a
// pointer kept from an earlier entry must be looked up again before it is changed.
class ProcessTable {
public:
    ProcessTable() = default;
    ProcessTable(const ProcessTable&) = delete;
    ProcessTable& operator=(const ProcessTable&) = delete;
    ~ProcessTable();

    // These four wake a process that rests. The first is for a caller that changes nothing which a snapshot saves.
    [[nodiscard]] Process* find_to_read(std::string_view name) {
        const Record record = probe(hash64(name), [&](Record found) { return same_bytes(found.name(), name); });
        return record.rests() ? &wake(record) : record.process();
    }
    [[nodiscard]] Process* find(std::string_view name) {
        Process* const process = find_to_read(name);
        if (process != nullptr) note_change(process->place);
        return process;
    }
    // With a guess at its slot, which usually spares the search. The first is null if the guess is wrong.
    [[nodiscard, gnu::always_inline]] Process* find_in(std::size_t slot, std::string_view name) {
        if (awake_in(slot, name) == nullptr) return nullptr;
        Process* const process = slots_[slot & mask()].record().process();
        note_change(process->place);
        return process;
    }
    [[nodiscard]] Process* find(std::string_view name, std::size_t likely_slot) {
        Process* const process = find_in(likely_slot, name);
        return process != nullptr ? process : find(name);
    }
    Process& find_or_add(std::string_view name) {
        Process* const process = find(name);
        return process != nullptr ? *process : add(name);
    }
    Process& at(std::size_t place) { return to_change(all_[place]); }

    void watch_changes(ChangeWatcher* watcher) { watcher_ = watcher; }
    void prefetch_changes() const { prefetch_bytes(&changes_, sizeof changes_); }
    // The places whose process has changed, come or gone since the last call.
    PlaceSet take_changes();
    // From now on this one too hears of the next change at each place, and perhaps of later ones.
    void watch_for_cut(ChangeWatcher* watcher);

    [[nodiscard]] std::size_t size() const { return all_.size(); }
    // Of which name is at which place.
    [[nodiscard]] std::uint64_t checksum() const { return checksum_; }
    [[nodiscard]] std::string_view name_at(std::size_t place) const { return all_[place].name(); }
    // Empty if there is none.
    [[nodiscard]] std::string_view name_with_hash(std::uint64_t hash) const;
    // Null if it rests.
    [[nodiscard]] const Process* awake_at(std::size_t place) const {
        return all_[place].rests() ? nullptr : all_[place].process();
    }

    // The steps of a lookup, for prefetching. The second returns a slot, which may be the wrong one, or become so.
    void prefetch_slot(std::uint64_t hash) const { prefetch_lines<1>(&slots_[hash & mask()]); }
    [[nodiscard]] std::size_t prefetch_record(std::uint64_t hash) const {
        std::size_t at = hash & mask();
        while (!slots_[at].may_have(hash) && !slots_[at].is_free()) at = (at + 1) & mask();
        prefetch_lines<sizeof(Process) / cache_line + 1>(slots_[at].record().process());
        return at;
    }
    [[nodiscard]] const Process* awake_in(std::size_t slot) const {
        const Record record = slots_[slot & mask()].record();
        return record.rests() ? nullptr : record.process();
    }

    [[nodiscard, gnu::always_inline]] const Process* awake_in(std::size_t slot, std::string_view name) const {
        const Process* const process = awake_in(slot);
        return process != nullptr && same_bytes(process->name, name) ? process : nullptr;
    }

    // Frees the parts of the record that hold nothing, and the record itself if that is all of them.
    void tidy(Process& process) {
        if (process.ties || !process.instance) tidy_rare(process);
    }

    // Puts a process that is awake to rest, if it can, and then calls `farewell(process)` just before freeing its
    // record.
    template <class Farewell>
    void rest(std::size_t place, Farewell&& farewell) {
        Process& process = *all_[place].process();
        std::unique_ptr<Resting> resting = Resting::pack(process, habits_, scratch_);
        if (!resting) return;
        farewell(std::as_const(process));
        replace(Record(&process), Record(resting.release()));
    }

    // Calls `look(process)` without waking it. The record lasts only for that call.
    template <class Look>
    void peek(std::size_t place, Look&& look) const {
        if (all_[place].rests()) return all_[place].resting()->peek(habits_, look);
        look(std::as_const(*all_[place].process()));
    }
    template <class Look>
    void peek_at_each(Look&& look) const {
        for (std::size_t place = 0; place < size(); ++place) peek(place, look);
    }

    // Calls `change(process)`, which must not run an event. If that wakes the process, it goes back to rest afterwards.
    template <class Change>
    void change(std::size_t place, Change&& change) {
        const bool rested = all_[place].rests();
        change(at(place));
        if (rested) rest(place, [](const Process& /*process*/) {});
    }

    // For a split. Neither of these tells a snapshot's watcher, so no snapshot that has begun can be finished or
    // extended. The first moves the records in that range to an empty table, where they keep their order and addresses.
    // It calls `on_moved` with each one's tally, if it is running, and with its record, if it is awake.
    using OnMoved = std::function<void(std::optional<std::uint16_t> tally, const Process* awake)>;
    void divide(Range range, ProcessTable& other, const OnMoved& on_moved);
    void swap_records(ProcessTable& other);
    [[nodiscard]] bool holds(const Process& process) const {
        return process.place < size() && awake_at(process.place) == &process;
    }

    void forget_producer(ProducerId producer);
    // Unlike the above, it also frees the memory of a process that is left with one producer.
    void forget_producers(const std::function<bool(ProducerId)>& is_unwanted);

private:
    // The address of a Process or, with its lowest bit set, of a Resting. The one in the list owns it.
    class Record {
    public:
        Record() = default;
        explicit Record(std::uint64_t bits) : bits_(bits) {}
        explicit Record(Process* process) : bits_(reinterpret_cast<std::uint64_t>(process)) {}
        explicit Record(Resting* resting) : bits_(reinterpret_cast<std::uint64_t>(resting) + 1) {}

        [[nodiscard]] std::uint64_t bits() const { return bits_; }
        [[nodiscard]] bool rests() const { return bits_ % 2 == 1; }
        [[nodiscard]] Process* process() const { return reinterpret_cast<Process*>(bits_); }
        [[nodiscard]] Resting* resting() const { return reinterpret_cast<Resting*>(bits_ - 1); }
        [[nodiscard]] std::string_view name() const { return rests() ? resting()->name() : process()->name; }
        [[nodiscard]] std::uint32_t& place() const { return rests() ? resting()->place : process()->place; }
        void destroy() const;
        friend bool operator==(const Record&, const Record&) = default;

    private:
        std::uint64_t bits_ = 0;
    };

    // A record, which needs 48 bits, and 16 of its name's hash. Not the top 16: those chose the shard.
    class Slot {
    public:
        Slot() = default;
        Slot(std::uint64_t hash, Record record) : bits_(tag_of(hash) | record.bits()) {}

        [[nodiscard]] bool is_free() const { return bits_ == 0; }
        [[nodiscard]] bool may_have(std::uint64_t hash) const { return (bits_ & tag_bits) == tag_of(hash); }
        [[nodiscard]] Record record() const { return Record(bits_ & ~tag_bits); }

    private:
        static constexpr std::uint64_t tag_bits = ~std::uint64_t{0} << 48U;
        static std::uint64_t tag_of(std::uint64_t hash) { return (hash << 24U) & tag_bits; }

        std::uint64_t bits_ = 0;
    };

    [[nodiscard]] std::size_t mask() const { return slots_.size() - 1; }

    template <class Matches>
    Record probe(std::uint64_t hash, Matches&& matches) const {
        for (std::size_t at = hash & mask(); !slots_[at].is_free(); at = (at + 1) & mask()) {
            if (slots_[at].may_have(hash) && matches(slots_[at].record())) return slots_[at].record();
        }
        return {};
    }

    void note_change(std::size_t place) {
        if (!changes_.contains(place)) [[unlikely]]
            note_first_change(place);
    }
    Process& to_change(Record record) {
        Process& process = record.rests() ? wake(record) : *record.process();
        note_change(process.place);
        return process;
    }

    void toggle_in_checksum(Record record) { checksum_ ^= hash64(record.name(), record.place()); }
    void note_first_change(std::size_t place);
    Process& add(std::string_view name);
    Process& wake(Record record);
    void replace(Record old, Record fresh);
    [[nodiscard]] std::size_t slot_of(Record record, std::uint64_t hash) const;
    void index(Record record) { index(record, hash64(record.name())); }
    void index(Record record, std::uint64_t hash);
    void index_afresh(std::span<const std::uint64_t> hashes);
    void index_all(std::size_t slots);
    void unindex(Record record);
    void tidy_rare(Process& process);

    static constexpr std::size_t fewest_slots = 128;

    std::vector<Record> all_;
    // Linear probing. A power of two of them, at most three quarters full, and less while they are few.
    boost::container::small_vector<Slot, fewest_slots> slots_{fewest_slots};
    PlaceSet changes_;
    Resting::Habits habits_;
    Buffer scratch_;
    ChangeWatcher* watcher_ = nullptr;
    ChangeWatcher* cut_watcher_ = nullptr;
    std::unique_ptr<PlaceSet> changes_before_cut_;  // Moved out of `changes_`, so that they are noted again.
    std::uint64_t checksum_ = 0;
};

}  // namespace tandem::runtime
