// A shard's processes, by name and by place. Each is *awake*, as objects, or *at rest*, as a record in memory or on
// disk. One that is awake may be *settled*: it is plain and not busy, so periodic walks need not read it.
// The record of a settled one may be *folded* (folds.hpp), until it is next asked for.
// One that has ended is *buried* when it rests: even its name goes to the disk (journal/ended-processes.md). None of
// this ever shows in what executing a log yields, and residency.hpp decides it.
#pragma once

#include <bit>
#include <deque>
#include <functional>
#include <vector>

#include "base/layout.hpp"
#include "runtime/state/change_watcher.hpp"
#include "runtime/state/directory.hpp"
#include "runtime/state/folds.hpp"
#include "runtime/state/least_tree.hpp"
#include "runtime/state/names_in_order.hpp"
#include "runtime/state/place_set.hpp"
#include "runtime/state/resting.hpp"
#include "runtime/state/sweep_mark.hpp"

namespace tandem::runtime {

class Digests;

// Whatever it hands out to be changed counts as changed. Snapshots rely on that, so a process that is reached through a
// pointer kept from an earlier entry must be looked up again before it is changed.
// Whatever reads a process at rest may wait for the disk, and throws std::runtime_error if that fails.
class ProcessTable {
public:
    explicit ProcessTable(Digests* digests = nullptr) : digests_(digests) {}
    ProcessTable(const ProcessTable&) = delete;
    ProcessTable& operator=(const ProcessTable&) = delete;
    ~ProcessTable();

    // These wake a process that rests, and unfold one that is folded. The first two are for a caller that changes
    // nothing which a snapshot saves.
    [[nodiscard]] Process* find_to_read(std::string_view name) {
        const std::size_t place = place_of(name);
        return place == Directory::nowhere ? nullptr : &at_to_read(place);
    }
    Process& at_to_read(std::size_t place) {
        if (homes_[place].has_record()) return *homes_[place].process();
        return rests(place) ? wake(place) : unfold(place);
    }
    [[nodiscard]] Process* find(std::string_view name) {
        Process* const process = find_to_read(name);
        if (process != nullptr) note_change(process->place);
        return process;
    }
    // With a guess at its place, which usually spares the search. The first is null if the guess is wrong, or it rests.
    [[nodiscard, gnu::always_inline]] Process* find_at(std::size_t likely_place, std::string_view name) {
        if (record_at(likely_place, name) == nullptr && !unfold_if_named(likely_place, name)) return nullptr;
        note_change(likely_place);
        return homes_[likely_place].process();
    }
    [[nodiscard, gnu::always_inline]] Process* find(std::string_view name, std::size_t likely_place) {
        Process* const process = find_at(likely_place, name);
        return process != nullptr ? process : find(name);
    }
    Process& find_or_add(std::string_view name) {
        Process* const process = find(name);
        return process != nullptr ? *process : add(name);
    }
    Process& at(std::size_t place) {
        Process& process = at_to_read(place);
        note_change(place);
        return process;
    }

    // Frees the parts of the record that hold nothing, and the record itself if that is all of them.
    void tidy(Process& process) {
        if (process.ties || !process.instance) tidy_rare(process);
    }

    // These wake nobody, and read no record but a buried one, for its name.
    [[nodiscard]] std::size_t size() const { return homes_.size(); }
    [[nodiscard]] bool any_rests() const { return awake_count_ != homes_.size(); }
    // Of which name is at which place.
    [[nodiscard]] std::uint64_t checksum() const { return names_.checksum(); }
    [[nodiscard]] bool is_buried(std::size_t place) const { return names_.is_away(place); }
    [[nodiscard]] bool any_is_buried() const { return names_.has_any_away(); }
    // Valid until a process comes, goes, rests or wakes. That of a buried one lasts only until another is read.
    [[nodiscard]] std::string_view name_at(std::size_t place) const {
        return is_buried(place) ? records_.name_in(homes_[place].packed().address) : names_.name_at(place);
    }
    // In no order, and valid as long. It builds an index if it is often asked for few of many names.
    // It leaves out the buried, and if it is told to, all others that have ended.
    std::vector<std::string_view> names_under(std::string_view prefix, bool skips_ended = false);
    // Call now and then. It frees that index unless it has been used since the last call.
    void forget_idle_index();
    // Empty if there is none.
    [[nodiscard]] std::string_view name_with_hash(std::uint64_t hash) const;
    [[nodiscard]] std::optional<std::size_t> place_with_hash(std::uint64_t hash) const;
    [[nodiscard]] bool rests(std::size_t place) const { return homes_[place].rests(); }
    [[nodiscard]] bool is_settled(std::size_t place) const { return !unsettled_.contains(place) && !rests(place); }
    [[nodiscard]] bool is_folded(std::size_t place) const { return homes_[place].is_folded(); }
    // The rest are settled, or at rest.
    [[nodiscard]] bool is_unsettled(std::size_t place) const { return unsettled_.contains(place); }
    [[nodiscard]] std::optional<std::size_t> first_unsettled_from(std::size_t place) const {
        return unsettled_.first_from(place);
    }
    [[nodiscard]] std::size_t unsettled_count() const { return unsettled_count_; }
    // Null if it rests or is folded, or the place is beyond the last.
    [[nodiscard, gnu::always_inline]] const Process* record_at(std::size_t place) const {
        return place >= size() || !homes_[place].has_record() ? nullptr : homes_[place].process();
    }
    // And null if the process there has another name.
    [[nodiscard, gnu::always_inline]] const Process* record_at(std::size_t place, std::string_view name) const {
        const Process* const process = record_at(place);
        return process != nullptr && same_bytes(process->name(), name) ? process : nullptr;
    }
    // Such a process never rests.
    [[nodiscard]] bool awaits_deploy(std::string_view name) const {
        const Process* const process = record_at(place_of(name));
        return process != nullptr && process->awaits_deploy();
    }
    // Null unless it has a state.
    [[nodiscard]] const ProcessType* type_at(std::size_t place) const;
    [[nodiscard]] bool is_parked_at(std::size_t place) const {
        return rests(place) ? habit_at(place).is_parked : is_unsettled(place) && record_at(place)->is_parked();
    }
    // For one that has a state.
    [[nodiscard]] std::uint16_t tally_at(std::size_t place) const;
    // False only if `is_wanted(producer)` is known to hold for none of its producers.
    [[nodiscard]] bool may_have_producer(std::size_t place, const auto& is_wanted) const {
        if (!rests(place)) {
            bool has_it = false;
            peek(place, [&](const Process& process) {
                process.producers.for_each(
                    [&](ProducerId producer, std::size_t /*bytes*/) { has_it = has_it || is_wanted(producer); });
            });
            return has_it;
        }
        const Habit& habit = habit_at(place);
        return habit.has_other_producers || (habit.only_producer && is_wanted(*habit.only_producer));
    }
    // For one that is settled: about what its state takes when it is saved.
    [[nodiscard]] std::size_t settled_bytes_at(std::size_t place) const { return homes_[place].awake_bytes(); }
    // These four are for one that rests.
    [[nodiscard]] RestingRecords::Packed packed_at(std::size_t place) const { return homes_[place].packed(); }
    [[nodiscard]] const Habit& habit_at(std::size_t place) const {
        return records_.habit(homes_[place].packed().habit);
    }
    [[nodiscard]] SweepMark sweep_mark_at(std::size_t place) const { return homes_[place].sweep_mark(); }
    [[nodiscard]] std::size_t record_size_at(std::size_t place) const {
        return records_.store()->size_of(homes_[place].packed().address);
    }

    // Calls `look(process)` without waking or unfolding it. The record lasts only for that call, and its state can be
    // saved but not run. It may lack its rank.
    template <class Look>
    void peek(std::size_t place, Look&& look) const {
        if (homes_[place].has_record()) return static_cast<void>(look(std::as_const(*homes_[place].process())));
        if (is_folded(place)) {
            const std::unique_ptr<Process> process = blank_record_for(place);
            const Folds::Loan loan(folds(), homes_[place].fold(), *process);
            return static_cast<void>(look(std::as_const(*process)));
        }
        Buffer body;
        look(std::as_const(*unpack(place, body)));
    }
    // Far cheaper, for one that rests and has a state. The bytes lie in `body`.
    [[nodiscard]] ByteView resting_state_at(std::size_t place, Buffer& body) const {
        records_.write_body(homes_[place].packed(), 0, body);
        return state_in_body(body.view());
    }
    // As `peek`, for a record that was this table's when it was pinned in the store.
    void peek_at_pinned(std::string_view name, RestingRecords::Packed packed,
                        const std::function<void(const Process&)>& look) const;
    template <class Look>
    void peek_at_each(Look&& look) const {
        peek_at_each([](std::size_t /*place*/) { return true; }, look);
    }
    // Only at those for which `is_wanted(place)`.
    void peek_at_each(const auto& is_wanted, const auto& look) const {
        constexpr std::size_t fetched_at_once = 256;
        std::vector<std::size_t> batch;
        for (std::size_t next = 0; next < size(); batch.clear()) {
            for (; next < size() && batch.size() < fetched_at_once; ++next) {
                if (is_wanted(next)) prefetch(batch.emplace_back(next));
            }
            for (const std::size_t place : batch) peek(place, look);
        }
    }
    // Whether peeking at all that rest takes only a few milliseconds.
    [[nodiscard]] bool can_read_all_at_once() const { return size() - awake_count_ <= (any_is_on_disk() ? 512 : 8192); }
    // Appends the process's record, with that number for its module.
    void write_record(std::size_t place, std::uint32_t module, Buffer& out) const;

    // A caller that will soon need many processes says so first, so that the disk reads them all at once.
    [[nodiscard]] bool any_is_on_disk() const { return any_rests() && records_.store()->has_any_on_disk(); }
    [[nodiscard]] bool is_on_disk(std::size_t place) const {
        return rests(place) && records_.store()->is_on_disk(homes_[place].packed().address);
    }
    // For one that is awake, this fetches its record into the processor's cache. The place may be beyond the last.
    [[gnu::always_inline]] void prefetch(std::size_t place) const {
        if (place >= size()) return;
        homes_[place].has_record() ? prefetch_lines<record_lines>(homes_[place].process()) : prefetch_parts(place);
    }
    void prefetch(std::string_view name) const;
    // By the hash64 of their names, which may be those of processes that are awake, or of none.
    void prefetch_all(std::span<const std::uint64_t> hashes) const;
    // Once the record has arrived: a fixed number of lines, since a loop as long as the state would be mispredicted
    // whenever the type changes.
    static constexpr std::size_t state_lines = 3;
    [[gnu::always_inline]] void prefetch_state(std::size_t place) const {
        if (const Process* const process = record_at(place)) {
            prefetch_lines<state_lines>(process->instance.object());
        } else if (place < size() && is_folded(place)) {
            prefetch_to_unfold(place);  // Its state has come with its fold.
        }
    }
    // For fetching ahead. The object is null if there is none, or the place is beyond the last.
    struct State {
        const void* object = nullptr;
        const ProcessType* type = nullptr;
    };
    [[nodiscard, gnu::always_inline]] State state_at(std::size_t place) const {
        if (place >= size() || rests(place)) return {};
        if (is_folded(place)) return {homes_[place].fold().object, &folds().type_of(homes_[place].fold())};
        const Instance& instance = homes_[place].process()->instance;
        return {instance.object(), instance ? &instance.type() : nullptr};
    }
    // Or it takes them in the order in which they lie, if any order will do.
    void sort_as_stored(std::vector<std::uint32_t>& places) const;
    // Takes the last of such a list, and starts to fetch the runs of those that follow.
    std::size_t take_as_stored(std::vector<std::uint32_t>& places) const;

    // The steps of a lookup, so that many can wait for memory at once. `prefetch` is the third. The second returns a
    // place, which may be the wrong one, or become so, or lie beyond the last.
    void prefetch_slot(std::uint64_t hash) const { names_.prefetch_slot(hash); }
    [[nodiscard, gnu::always_inline]] std::size_t guess_place(std::uint64_t hash) const { return names_.guess(hash); }
    // With what noting a change needs.
    void prefetch_to_change(std::size_t place) const {
        prefetch_home_at(place);
        changes_.prefetch(place);
        unsettled_.prefetch(place);
        if (watchers_set_ != nullptr) watchers_set_->prefetch(place);
    }
    [[nodiscard, gnu::always_inline]] std::size_t prefetch_home(std::uint64_t hash) const {
        const std::size_t place = names_.guess(hash);
        prefetch_home_at(place);
        return place;
    }

    // A letter within a group runs at once, too soon for any of those steps. But most processes keep writing to the
    // same one, so its place is remembered as a guess. A shard that has no such letters keeps none.
    [[nodiscard]] bool knows_receivers() const { return !receivers_.empty(); }
    [[nodiscard]] std::size_t likely_receiver_of(std::size_t place) const {
        return place < receivers_.size() ? receivers_[place] : Directory::nowhere;
    }
    void prefetch_receiver_of(std::size_t place) const {
        if (place < receivers_.size()) prefetch_lines<1>(&receivers_[place]);
    }
    void prefetch_home_at(std::size_t place) const {
        prefetch_line(reinterpret_cast<std::uintptr_t>(homes_.data()) + place * sizeof(Home));
    }
    void note_receiver(std::size_t sender, std::size_t receiver);

    // `consulted` is a set in which the watcher looks each place up, and which is therefore fetched ahead.
    void watch_changes(ChangeWatcher* watcher, const PlaceSet* consulted = nullptr) {
        watcher_ = watcher;
        watchers_set_ = consulted;
    }
    void prefetch_head() const { prefetch_lines<2>(this); }
    // The places whose process has changed, come or gone since the last call.
    PlaceSet take_changes();
    // Appends each place at its first change in a round, and perhaps at later ones.
    void list_changes_in(std::deque<std::uint32_t>* places) { listed_changes_ = places; }
    void begin_round();
    // From now on this one too hears of the next change at each place, and perhaps of later ones.
    void watch_for_cut(ChangeWatcher* watcher);

    // Call once it has been saved, since only that shows how large a state has grown.
    void note_saved(std::size_t place) {
        if (is_settled(place) && has_outgrown_its_count(place)) unsettle(at_to_read(place).place);
    }
    // For so many processes in all, which are about to be added.
    void reserve(std::size_t count);

    // Takes the other's process at this table's next place, which must be awake. Null if its name is here already.
    // Afterwards the other is fit only to give up further processes, and to be destroyed.
    Process* take_next_from(ProcessTable& other);

    // For a split. Neither of these tells a snapshot's watcher, so no snapshot that has begun can be finished or
    // extended. The first moves the processes in that range to an empty table, where they keep their order, their
    // timers and their addresses. It calls `on_moved` with each one's tally, if it is running, and with its record, if
    // it is awake and not folded.
    using OnMoved = std::function<void(std::optional<std::uint16_t> tally, const Process* awake)>;
    void divide(Range range, ProcessTable& other, const OnMoved& on_moved);
    void swap_records(ProcessTable& other);
    [[nodiscard]] bool holds(const Process& process) const { return record_at(process.place) == &process; }

    // For tests. It stops the program unless all that is derived from the processes agrees with them.
    void check_indexes() const;

private:
    friend class Residency;
    friend class TimerQueue;

    static constexpr std::size_t record_lines = 4;

    // Where a process is, in 16 bytes.
    class Home {
    public:
        Home(Process* process, std::uint32_t bytes) : note_(bytes), bits_(std::bit_cast<std::uint64_t>(process)) {}
        Home(RestingRecords::Packed packed, SweepMark mark)
            : note_(std::bit_cast<std::uint32_t>(Note{packed.habit, mark})),
              bits_(std::bit_cast<std::uint64_t>(packed.address)) {}

        Home(Folds::Fold fold, std::uint32_t bytes)
            : note_(fold.pattern),
              bits_(folded_bit | std::uint64_t{bytes} << pointer_bits | std::bit_cast<std::uint64_t>(fold.object)) {}
        static constexpr std::uint32_t most_folded_bytes = 4095;

        [[nodiscard]] bool has_record() const { return bits_ < folded_bit; }
        [[nodiscard]] bool is_folded() const { return bits_ / folded_bit == 1; }
        [[nodiscard]] Folds::Fold fold() const {
            return {std::bit_cast<void*>(bits_ % (std::uint64_t{1} << pointer_bits)), note_};
        }
        [[nodiscard]] bool rests() const { return packed().address.is_set != 0; }
        [[nodiscard]] Process* process() const { return std::bit_cast<Process*>(bits_); }
        // The memory that it was last counted to take, beyond what every process does.
        [[nodiscard]] std::uint32_t awake_bytes() const {
            return has_record() ? note_ : static_cast<std::uint32_t>((bits_ - folded_bit) >> pointer_bits);
        }
        [[nodiscard]] RestingRecords::Packed packed() const {
            return {std::bit_cast<RecordStore::Address>(bits_), note().habit};
        }
        [[nodiscard]] SweepMark sweep_mark() const { return note().mark; }
        void set_awake_bytes(std::uint32_t bytes) { note_ = bytes; }

        // If it is the table's `round_`, a further change needs no notice: the watchers know, and it is not settled.
        std::uint32_t noted_in = 0;

    private:
        static constexpr unsigned pointer_bits = 48;
        static constexpr std::uint64_t folded_bit = std::uint64_t{1} << 62U;  // The one above says that it rests.

        struct Note {
            HabitNumber habit;
            SweepMark mark;
        };
        [[nodiscard]] Note note() const { return std::bit_cast<Note>(note_); }

        std::uint32_t note_;
        std::uint64_t bits_;
    };

    // A process that has been woken or added, and its rate until then.
    struct Woken {
        std::uint32_t place = 0;
        Rate rate;
    };
    struct Unfolded : Woken {
        Folds::Fold fold;  // As it was. It only serves for guesses.
    };

    void note_change(std::size_t place) {
        if (homes_[place].noted_in != round_) [[unlikely]]
            note_first_change(place);
    }
    void note_first_change(std::size_t place);
    // Calls `visit(place)` for each, and fetches the records and the timers' ranks of many at once.
    void visit_fetched(std::span<const std::uint32_t> places, const auto& visit) const {
        constexpr std::size_t at_once = 32;
        while (!places.empty()) {
            const auto batch = places.first(std::min(at_once, places.size()));
            places = places.subspan(batch.size());
            for (const std::size_t place : batch) prefetch_home_at(place);
            for (const std::size_t place : batch) timer_ranks_.prefetch(place);
            for (const std::size_t place : batch) {
                if (place < size() && !is_on_disk(place)) prefetch(place);
            }
            for (const std::size_t place : batch) {
                if (place < size() && is_folded(place)) prefetch_to_unfold(place);
            }
            for (const std::size_t place : batch) visit(place);
        }
    }
    [[nodiscard]] bool has_outgrown_its_count(std::size_t place) const {
        const Home& home = homes_[place];
        const std::uint64_t saved =
            home.has_record() ? home.process()->instance.last_saved_size() : Folds::last_saved_size_of(home.fold());
        return saved > home.awake_bytes() + 64;
    }
    void unsettle(std::size_t place) { unsettled_count_ += unsettled_.insert(place) ? 1 : 0; }
    void forget_unsettled(std::size_t place) { unsettled_count_ -= unsettled_.erase(place) ? 1 : 0; }
    // Directory::nowhere if there is no such process.
    [[nodiscard]] std::size_t place_of(std::string_view name) const;
    [[nodiscard]] bool has_ended_at(std::size_t place) const;
    void add_in_order(std::string_view name);
    void prefetch_parts(std::size_t place) const;
    void prefetch_to_fold(const Unfolded& unfolded) const {
        if (const Process* const process = record_at(unfolded.place)) prefetch_lines<record_lines>(process);
        prefetch_bytes(static_cast<char*>(unfolded.fold.object) - Instance::fold_bytes, Instance::fold_bytes);
    }
    // Once the parts have arrived.
    void prefetch_to_unfold(std::size_t place) const {
        names_.prefetch_name(place);
        Folds::prefetch_annex_of(homes_[place].fold());
    }
    [[nodiscard]] Folds& folds() const { return records_.store()->folds(); }
    [[nodiscard]] std::unique_ptr<Process> blank_record_for(std::size_t place) const;
    // For one that is settled, has been counted in the store and has its exact rank. It may stay as it is.
    void fold(std::size_t place, Folds::PatternNumber likely);
    Process& unfold(std::size_t place);
    [[nodiscard]] bool unfold_if_named(std::size_t place, std::string_view name);
    Process& add(std::string_view name) { return add(Process::named(name)); }
    Process& add(std::unique_ptr<Process> fresh);
    Process& wake(std::size_t place);
    std::unique_ptr<Process> unpack(std::size_t place, Buffer& body) const;
    Process& house_awake(std::unique_ptr<Process> process);
    void free_awake(std::size_t place);
    void tidy_rare(Process& process);

    std::vector<Home> homes_;  // By place. Each owns its process.
    Directory names_;
    std::uint32_t round_ = 1;               // Of noting changes. Never zero.
    std::vector<std::uint32_t> receivers_;  // By place. They are not kept up to date when processes move.
    PlaceSet changes_;
    PlaceSet unsettled_;  // Of those that are awake.
    std::size_t unsettled_count_ = 0;
    std::size_t awake_count_ = 0;
    std::size_t folded_count_ = 0;        // Of those.
    std::vector<Woken> woken_;            // Since the Residency last looked.
    std::vector<Unfolded> unfolded_;      // Likewise.
    std::vector<std::uint32_t> stirred_;  // Likewise: the places of those that were settled, and have changed.
    LeastTree timer_ranks_;               // The TimerQueue's. They lie here because they move with their processes.
    RestingRecords records_;
    std::uint64_t awake_bytes_ = 0;
    Buffer body_;
    Digests* digests_;  // They know processes by their places.
    ChangeWatcher* watcher_ = nullptr;
    const PlaceSet* watchers_set_ = nullptr;
    ChangeWatcher* cut_watcher_ = nullptr;
    std::deque<std::uint32_t>* listed_changes_ = nullptr;
    std::unique_ptr<NamesInOrder> in_order_;
    std::uint64_t narrow_searches_ = 0;  // Since `forget_idle_index`, or since the index was outgrown.
};

}  // namespace tandem::runtime
