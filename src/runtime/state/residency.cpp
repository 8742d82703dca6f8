#include "runtime/state/residency.hpp"

#include "base/protocol_11.hpp"
#include "runtime/state/shard_state.hpp"

namespace tandem::runtime {
namespace {

using namespace std::chrono_literals;

constexpr std::chrono::seconds quiet_while = 3s;
// For one that has been busy, while there is memory to spare. Or a stall of a few seconds would put all such to rest,
// and the backlog would cost several times as much to work off.
constexpr std::chrono::seconds quiet_while_after_work = 10s;

constexpr std::size_t small_state = 512;
constexpr std::size_t most_mail = 4 * limits::kib;  // Longer mail lies in the spill.

// The runs are going to disk, or soon will.
bool is_short_of_memory(const RecordStore& store) {
    return store.memory().resident() >= store.budget() - store.budget() / 8 || store.has_any_on_disk();
}

// Those that are awake leave too little for the runs.
bool are_too_many_awake(const RecordStore& store) {
    return store.memory().awake + store.memory().directory >= store.budget() - store.budget() / 4;
}

// Even those that are busy do not fit. Names leave them half of the budget, however many there are.
bool is_out_of_memory(const RecordStore& store) {
    return store.memory().awake + std::min(store.memory().directory, store.budget() / 2) >= store.budget();
}

// What resting and waking would copy.
std::size_t contents_of(const Process& process) {
    constexpr std::size_t each_further = 128;
    const std::size_t timers = process.timers.size();
    const Ties* const ties = process.ties.get();
    const std::size_t tied = ties == nullptr ? 0
                                             : ties->watchers.size() + ties->watching.size() + ties->log.lines.size() +
                                                   ties->holds.size() + ties->feeders.size() + ties->told_of.size() +
                                                   ties->claims.size();
    return process.instance.last_saved_size() + (process.output ? process.output->log.bytes() : 0) +
           process.producers.bytes() + (ties == nullptr ? 0 : std::min(ties->mail_bytes, most_mail)) +
           each_further * (timers - std::min(timers, TimerSet::slots) + tied);
}

// The record, a usual name, what a usual object takes beyond its saved size, and the allocator's words.
constexpr std::size_t bytes_of_each_awake = sizeof(Process) + Instance::fold_bytes + 128;

constexpr std::size_t saved_by_folding = sizeof(Process) + 24;

// Beyond that.
std::uint32_t memory_of(const Process& process) {
    std::size_t bytes = contents_of(process) + process.timers.own_annex_bytes();
    if (process.output) bytes += sizeof(Output) + limits::kib / 4;
    if (process.ties) bytes += sizeof(Ties);
    return static_cast<std::uint32_t>(std::min<std::size_t>(bytes, std::numeric_limits<std::uint32_t>::max()));
}

// Its waking is quick.
bool is_small(const Process& process) {
    // A pool of clients leaves a producer for each. Those take an eighth as much at rest.
    constexpr std::size_t pool_of_clients = 16 * limits::kib;
    const std::size_t of_producers = std::min(process.producers.bytes(), pool_of_clients);
    return process.instance.last_saved_size() < small_state && contents_of(process) - of_producers < 2 * small_state;
}

// Resting would save less than half of its memory, and it is likely to run again. One that has only been given its
// state, as millions are by an import, may never do so.
bool is_better_awake(const Process& process) {
    constexpr std::size_t largest_annex = 512;
    const std::size_t timers = process.timers.size();
    if (!process.is_plain() || (timers == 0 && process.events <= 1)) return false;
    return process.instance.type().is_compact && !process.instance.may_hold_spare_memory() &&
           timers <= TimerSet::slots && process.timers.own_annex_bytes() <= largest_annex;
}

// Packing a large, compact state frees next to nothing by itself. So only as many rest as must go to disk, and a storm
// finds the others awake.
bool is_wanted_for_its_memory(const Process& process, const RecordStore& store) {
    if (!is_short_of_memory(store)) return false;
    return !process.is_plain() || !process.instance.type().is_compact || is_small(process) || are_too_many_awake(store);
}

// It stays in the cache, and settling it after each of its events would cost more than the walks do.
bool is_busy(const Process& process, WallTime now) {
    constexpr std::uint32_t most_each_second = 8;
    return process.rate.per_second(now) > most_each_second;
}

// Unless the node is short of memory.
bool stays_awake(const Process& process) {
    return is_better_awake(process) || !is_small(process);
}

// For one that was settled: the same, as far as one event can have changed it, in a third of the instructions.
bool has_kept_its_form(const Process& process) {
    return process.is_plain() && !process.timers.has_own_annex() &&
           (!process.instance.may_hold_spare_memory() || process.instance.last_saved_size() >= small_state);
}

// Other tables point to the rest, or count on finding them awake.
bool can_rest(const Process& process) {
    if (process.cannot_rest || (process.ties && (!process.ties->is_still() || process.ties->empty()))) return false;
    if (process.ties && process.ties->mail_bytes > most_mail) return false;
    if (process.output && (!process.output->subscribers.empty() || process.latest_record() == 0)) return false;
    if (!process.instance) return process.output || process.ties || !process.producers.empty();
    const ProcessType& type = process.instance.type();
    // Each rest would leak, or stop the node again.
    return !type.chores->distrusts(type.destroying()) && !type.chores->distrusts(type.saving(process.name()));
}

}  // namespace

bool Residency::should_rest(const Process& process, bool is_quiet, const RecordStore& store) const {
    constexpr std::size_t fewest_worth_it = 64;
    if (is_out_of_memory(store) || (is_quiet && is_wanted_for_its_memory(process, store)))
        return contents_of(process) < RestingRecords::largest_record;
    return is_quiet && !is_better_awake(process) && shard_.processes.size() >= fewest_worth_it && is_small(process);
}

bool Residency::rest(Process& process, RecordStore& store) {
    ProcessTable& table = shard_.processes;
    // A broadcast of protocol 10 would read every buried name.
    const bool is_buried = process.has_ended() && shard_.protocol >= since::buried_names;
    const std::optional<RestingRecords::Packed> packed = table.records_.pack(process, shard_.program, store, is_buried);
    process.cannot_rest = !packed;
    if (!packed) return false;
    const std::size_t place = process.place;
    const SweepMark mark(shard_.next_expiry_of(process), shard_.served());
    // One that is pressed or parked fires no timer, and `reconsider` puts it back.
    process.pressed || process.is_parked() ? shard_.timers.remove(process) : shard_.timers.enqueue_exactly(process);
    table.free_awake(place);
    table.homes_[place] = {*packed, mark};
    if (is_buried) table.names_.send_away(place);
    return true;
}

void Residency::keep_awake(Process& process, bool may_settle) {
    constexpr std::size_t largest_settled = 16 * limits::kib;  // A sample of those that are settled stands for all.
    ProcessTable& table = shard_.processes;
    ProcessTable::Home& home = table.homes_[process.place];
    const std::uint32_t bytes = memory_of(process);
    table.awake_bytes_ += std::uint64_t{bytes} - home.awake_bytes();
    home.set_awake_bytes(bytes);
    if (may_settle && process.is_plain() && bytes <= largest_settled) settle(process.place);
}

void Residency::settle(std::size_t place) {
    shard_.processes.forget_unsettled(place);
    shard_.processes.homes_[place].noted_in = 0;
}

[[gnu::flatten]] void Residency::settle_stirred() {
    ProcessTable& table = shard_.processes;
    for (const std::uint32_t place : table.stirred_) {
        const Process* const process = table.record_at(place);
        if (process == nullptr || is_busy(*process, shard_.now)) continue;
        if (has_kept_its_form(*process) && !table.has_outgrown_its_count(place)) [[likely]] {
            settle(place);
        } else {
            changed_in_form_.push_back(place);
        }
        if (TimerQueue::is_soon_stale(*process, shard_.now)) soon_stale_.push_back(place);
    }
    table.stirred_.clear();
}

void Residency::tend_stirred(RecordStore& store) {
    ProcessTable& table = shard_.processes;
    settle_stirred();
    table.visit_fetched(soon_stale_, [&](std::size_t place) {
        Process* const process = table.record_at(place) == nullptr ? nullptr : table.homes_[place].process();
        if (process != nullptr && TimerQueue::is_soon_stale(*process, shard_.now))
            shard_.timers.enqueue_exactly(*process);
    });
    table.visit_fetched(changed_in_form_, [&](std::size_t place) {
        if (const Process* const process = table.record_at(place))
            choose_form(place, process->rate.per_second(shard_.now) <= 1, store);
    });
    for (std::vector<std::uint32_t>* const places : {&table.stirred_, &soon_stale_, &changed_in_form_}) {
        places->clear();
        if (places->capacity() > 16 * limits::kib) places->shrink_to_fit();
    }
}

// For one that is awake. True if it now rests.
bool Residency::choose_form(std::size_t place, bool is_quiet, RecordStore& store) {
    Process& process = *shard_.processes.homes_[place].process();
    if (is_quiet) process.timers.share_annex(annexes_);
    const bool is_wanted = should_rest(process, is_quiet, store);
    const bool rests = is_wanted && can_rest(process) && rest(process, store);
    // A shard that grows will want the others to rest.
    if (!rests) keep_awake(process, is_quiet && !is_wanted && stays_awake(process));
    recount(store);
    if (!rests) fold_if_settled(place);
    return rests;
}

void Residency::fold_if_settled(std::size_t place, Folds::PatternNumber likely) {
    ProcessTable& table = shard_.processes;
    const Process* const process = table.record_at(place);
    if (process == nullptr || !table.is_settled(place)) return;
    shard_.timers.enqueue_exactly(*table.homes_[place].process());
    table.fold(place, likely);
}

// Those that were quiet before this entry will most likely be so again, and are still in the cache.
void Residency::fold_again(RecordStore& store) {
    ProcessTable& table = shard_.processes;
    constexpr std::size_t lead = 8;
    const std::span<const ProcessTable::Unfolded> all = table.unfolded_;
    for (std::size_t nth = 0; nth < all.size(); ++nth) {
        if (nth + 2 * lead < all.size()) table.prefetch_home_at(all[nth + 2 * lead].place);
        if (nth + lead < all.size()) table.prefetch_to_fold(all[nth + lead]);
        const ProcessTable::Unfolded& each = all[nth];
        if (each.rate.quiet_for(shard_.now) >= quiet_while) fold_if_settled(each.place, each.fold.pattern);
    }
    table.unfolded_.clear();
    if (table.unfolded_.capacity() > 16 * limits::kib) table.unfolded_.shrink_to_fit();
    recount(store);
}

// It folds those that have fallen quiet, and lets folded ones rest once memory is short.
void Residency::look_at_settled(RecordStore& store, WallTime now, Duration passed) {
    constexpr std::size_t most = 2048;  // About two milliseconds of work.
    ProcessTable& table = shard_.processes;
    const bool is_short = is_short_of_memory(store);
    if (table.folded_count_ == (is_short ? 0 : table.awake_count_ - table.unsettled_count_)) return;
    const Duration lap = is_out_of_memory(store) ? 100ms : is_short ? 4s : 40s;
    std::vector<std::uint32_t> places;
    std::size_t left = std::min<std::size_t>(table.size(), 1 + table.size() * passed.count() / lap.count());
    for (; left != 0 && places.size() < most; --left, ++next_settled_) {
        if (next_settled_ >= table.size()) next_settled_ = 0;
        if (table.is_settled(next_settled_) && table.is_folded(next_settled_) == is_short &&
            table.settled_bytes_at(next_settled_) <= ProcessTable::Home::most_folded_bytes)
            places.push_back(static_cast<std::uint32_t>(next_settled_));
    }
    table.visit_fetched(places, [&](std::size_t place) {
        const std::chrono::seconds quiet_for = table.at_to_read(place).rate.quiet_for(now);
        if (is_short) {
            table.unfolded_.pop_back();
            table.unsettle(place);
            choose_form(place, quiet_for >= quiet_while, store);
        } else if (quiet_for >= quiet_while_after_work) {
            fold_if_settled(place);
        }
    });
}

void Residency::recount(RecordStore& store) {
    ProcessTable& table = shard_.processes;
    const std::size_t homes =
        table.homes_.capacity() * sizeof(ProcessTable::Home) + table.receivers_.capacity() * sizeof(std::uint32_t);
    table.records_.recount(
        store, table.awake_bytes_ + bytes_of_each_awake * table.awake_count_ - saved_by_folding * table.folded_count_,
        table.names_.bytes() + homes + table.timer_ranks_.bytes());
}

bool Residency::rest_if_idle(std::size_t place, RecordStore& store) {
    ProcessTable& table = shard_.processes;
    if (!table.woken_.empty() && table.woken_.back().place == place) table.woken_.pop_back();
    if (place >= table.size()) return false;
    const Process* const process = table.record_at(place);
    if (process == nullptr) return table.rests(place);
    return choose_form(place, process->events <= 1 || process->rate.quiet_for(shard_.now) >= quiet_while, store);
}

void Residency::tend(RecordStore& store) {
    constexpr Duration between_looks = 100ms;
    ProcessTable& table = shard_.processes;
    const bool is_time_to_look = shard_.now - tended_at_ >= between_looks;
    if (!table.stirred_.empty() || !changed_in_form_.empty() || !soon_stale_.empty()) tend_stirred(store);
    if (!table.unfolded_.empty()) fold_again(store);
    if (table.woken_.empty() && !is_time_to_look) return;
    if (is_time_to_look) tended_at_ = shard_.now;

    std::size_t rested_bytes = 0;
    for (const auto& [place, rate] : table.woken_) {
        if (table.record_at(place) == nullptr) continue;
        if (choose_form(place, rate.quiet_for(shard_.now) >= quiet_while, store))
            rested_bytes += table.record_size_at(place);
    }
    table.woken_.clear();
    if (table.woken_.capacity() > 16 * limits::kib) table.woken_.shrink_to_fit();
    if (is_time_to_look || is_out_of_memory(store)) look_at_awake(store, shard_.now);

    if (is_time_to_look && table.any_is_on_disk()) shard_.timers.prefetch_until(shard_.now + 3 * between_looks);

    // Runs also empty when a shard that shared them since a split has left the node.
    constexpr Duration longest_between_plans = 20s;
    if (to_move_.empty() && table.any_rests() &&
        (table.records_.take_releases(table.size() / 16) || shard_.now - moves_planned_at_ >= longest_between_plans))
        plan_moves(/*only_condemned=*/false);
    // Each record that is replaced leaves at most three to be moved.
    move_records(4 * rested_bytes + (is_time_to_look ? 256 * limits::kib : 0));
    // Many shards' open runs may be more than a small budget allows. The file takes whole pages, so this is done
    // seldom.
    if (store.is_over_budget_by_open_runs() && shard_.now - run_closed_at_ >= 1s) {
        run_closed_at_ = shard_.now;
        table.records_.begin_new_run();
    }
    store.write_out();
}

void Residency::give_up_memory(RecordStore& store, WallTime now) {
    if (now - looked_at_ >= 1s) look_at_awake(store, now);
}

void Residency::unsettle_all() {
    ProcessTable& table = shard_.processes;
    for (std::size_t place = 0; table.unsettled_count_ + table.folded_count_ != table.awake_count_; ++place) {
        if (table.record_at(place) != nullptr) table.unsettle(place);
    }
}

void Residency::look_at_awake(RecordStore& store, WallTime now) {
    const Duration lap = is_out_of_memory(store) ? 100ms : 4s;
    constexpr std::size_t fewest = 8;
    constexpr std::size_t most = 8192;
    constexpr std::size_t most_bytes = limits::mib;  // About two milliseconds of work.
    const ProcessTable& table = shard_.processes;
    annexes_.drop_unused();
    if (is_out_of_memory(store) || (is_short_of_memory(store) && now - unsettled_at_ >= 2 * lap)) {
        unsettled_at_ = now;
        unsettle_all();
    }
    const Duration passed = std::clamp(now - std::exchange(looked_at_, now), Duration{}, lap);
    look_at_settled(store, now, passed);
    const std::size_t count = table.unsettled_count();
    const std::chrono::seconds enough = is_short_of_memory(store) ? quiet_while : quiet_while_after_work;
    std::size_t rested_bytes = 0;
    std::array<std::size_t, 16> places{};  // Their memory is fetched together.
    std::size_t left = std::min({count, most, fewest + count * passed.count() / lap.count()});
    while (left != 0 && rested_bytes < most_bytes) {
        std::size_t found = 0;
        while (found < std::min(left, places.size())) {
            const std::optional<std::size_t> place = table.unsettled_.first_from(next_place_);
            next_place_ = place ? *place + 1 : 0;
            if (!place) break;
            prefetch_lines<1>(&table.homes_[places[found++] = *place]);
        }
        left -= found;
        for (const std::size_t place : std::span(places).first(found)) table.prefetch(place);
        for (const std::size_t place : std::span(places).first(found)) {
            const Process& process = *table.record_at(place);
            // To settle too soon costs little.
            const bool may_rest = is_wanted_for_its_memory(process, store) || !stays_awake(process);
            if (choose_form(place, may_rest ? process.rate.quiet_for(now) >= enough : !is_busy(process, now), store))
                rested_bytes += table.record_size_at(place) + limits::kib / 4;
        }
        left = std::min(left, table.unsettled_count());
    }
    recount(store);
}

void Residency::plan_moves(bool only_condemned) {
    const ProcessTable& table = shard_.processes;
    moves_planned_at_ = shard_.now;
    for (std::uint32_t place = 0; place < table.size(); ++place) {
        if (!table.rests(place)) continue;
        const RecordStore& store = *table.records_.store();
        const RecordStore::Address address = table.homes_[place].packed().address;
        if (only_condemned ? store.is_condemned(address) : store.should_move(address)) to_move_.push_back(place);
    }
    table.sort_as_stored(to_move_);
}

void Residency::move_records(std::size_t bytes) {
    ProcessTable& table = shard_.processes;
    for (std::size_t moved = 0; moved < bytes && !to_move_.empty();) {
        const std::size_t place = table.take_as_stored(to_move_);
        if (place >= table.size() || !table.rests(place)) continue;
        RestingRecords::Packed packed = table.homes_[place].packed();
        if (!table.records_.store()->should_move(packed.address)) continue;
        moved += table.record_size_at(place);
        packed.address = table.records_.move(packed);
        table.homes_[place] = {packed, table.sweep_mark_at(place)};
    }
    if (to_move_.empty()) to_move_.shrink_to_fit();
}

void Residency::begin_purge() {
    ProcessTable& table = shard_.processes;
    if (!std::exchange(has_erased_, false) || table.records_.store() == nullptr) return;
    table.records_.begin_new_run();
    for (const ProcessTable::Home home : table.homes_) {
        if (home.rests()) table.records_.store()->condemn(home.packed().address);
    }
    purge_ = Purge::moving;
}

bool Residency::purge_piece(std::size_t bytes) {
    if (purge_ == Purge::moving) {
        if (to_move_.empty()) plan_moves(/*only_condemned=*/true);
        if (to_move_.empty()) purge_ = Purge::wiping;
        move_records(bytes);
    }
    if (purge_ == Purge::wiping && !shard_.processes.records_.store()->wipe_a_free_page()) purge_ = Purge::none;
    return purge_ == Purge::none;
}

}  // namespace tandem::runtime
