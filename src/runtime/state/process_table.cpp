#include "runtime/state/process_table.hpp"

#include <numeric>

#include "base/check.hpp"
#include "runtime/snapshot/digests.hpp"
#include "runtime/state/timer_queue.hpp"

namespace tandem::runtime {

ProcessTable::~ProcessTable() {
    for (const Home home : homes_) {
        if (home.is_folded()) {
            folds().unfold(home.fold(), *Process::named({}));
        } else {
            home.rests() ? records_.release(home.packed().address) : delete home.process();
        }
    }
}

void ProcessTable::begin_round() {
    if (++round_ != 0) return;
    for (Home& home : homes_) home.noted_in = 0;
    round_ = 1;
}

PlaceSet ProcessTable::take_changes() {
    begin_round();
    return std::exchange(changes_, {});
}

void ProcessTable::watch_for_cut(ChangeWatcher* watcher) {
    cut_watcher_ = watcher;
    if (watcher != nullptr) begin_round();
}

[[gnu::flatten]] void ProcessTable::note_first_change(std::size_t place) {
    if (watcher_ != nullptr && !changes_.contains(place)) watcher_->before_process_changes(place);
    if (cut_watcher_ != nullptr) cut_watcher_->before_process_changes(place);
    if (listed_changes_ != nullptr) listed_changes_->push_back(static_cast<std::uint32_t>(place));
    changes_.insert(place);
    homes_[place].noted_in = round_;
    if (rests(place) || !unsettled_.insert(place)) return;
    ++unsettled_count_;
    stirred_.push_back(static_cast<std::uint32_t>(place));
}

std::size_t ProcessTable::place_of(std::string_view name) const {
    return names_.probe(hash64(name), [&](std::size_t place) {
        return same_bytes(homes_[place].has_record() ? homes_[place].process()->name() : name_at(place), name);
    });
}

std::optional<std::size_t> ProcessTable::place_with_hash(std::uint64_t hash) const {
    const std::size_t found = names_.probe(hash, [&](std::size_t place) { return hash64(name_at(place)) == hash; });
    return found == Directory::nowhere ? std::nullopt : std::optional(found);
}

bool ProcessTable::has_ended_at(std::size_t place) const {
    if (is_unsettled(place)) return homes_[place].process()->has_ended();
    return any_rests() && rests(place) && habit_at(place).has_ended;
}

std::string_view ProcessTable::name_with_hash(std::uint64_t hash) const {
    const std::optional<std::size_t> place = place_with_hash(hash);
    return place ? name_at(*place) : std::string_view();
}

std::vector<std::string_view> ProcessTable::names_under(std::string_view prefix, bool skips_ended) {
    constexpr std::size_t many_names = 1024;
    constexpr std::uint64_t walks_as_dear_as_index = 64;
    std::vector<std::string_view> found;
    if (in_order_) {
        in_order_->find_under(prefix, found);
        std::erase_if(found, [&](std::string_view name) {
            const std::optional<std::size_t> place = names_.find(name, hash64(name));
            return !place || (skips_ended && has_ended_at(*place));
        });
    } else {
        for (std::size_t place = 0; place < size(); ++place) {
            if (is_buried(place) || !has_prefix(names_.name_at(place), prefix)) continue;
            if (!skips_ended || !has_ended_at(place)) found.push_back(names_.name_at(place));
        }
    }
    if (size() >= many_names && found.size() < size() / 8) ++narrow_searches_;
    if (!in_order_ && narrow_searches_ >= walks_as_dear_as_index) in_order_ = std::make_unique<NamesInOrder>(names_);
    return found;
}

void ProcessTable::forget_idle_index() {
    if (std::exchange(narrow_searches_, 0) == 0) in_order_.reset();
}

const ProcessType* ProcessTable::type_at(std::size_t place) const {
    return rests(place) ? habit_at(place).type : state_at(place).type;
}

std::uint16_t ProcessTable::tally_at(std::size_t place) const {
    if (rests(place)) return habit_at(place).tally;
    return is_folded(place) ? folds().tally_of(homes_[place].fold()) : homes_[place].process()->tally;
}

std::unique_ptr<Process> ProcessTable::blank_record_for(std::size_t place) const {
    std::unique_ptr<Process> process = Process::named(name_at(place));
    process->place = static_cast<std::uint32_t>(place);
    return process;
}

void ProcessTable::fold(std::size_t place, Folds::PatternNumber likely) {
    Home& home = homes_[place];
    TANDEM_CHECK(home.has_record() && is_settled(place));
    if (home.awake_bytes() > Home::most_folded_bytes) return;
    const std::optional<Folds::Fold> fold = folds().fold(*home.process(), likely);
    if (!fold) return;
    delete home.process();
    home = {*fold, home.awake_bytes()};
    ++folded_count_;
}

Process& ProcessTable::unfold(std::size_t place) {
    Home& home = homes_[place];
    Process& process = *blank_record_for(place).release();
    folds().unfold(home.fold(), process);
    process.timers.queued_rank = TimerQueue::earliest_rank_of(process.timers);  // That spares a miss of the cache.
    unfolded_.push_back({{process.place, process.rate}, home.fold()});
    home = {&process, home.awake_bytes()};
    --folded_count_;
    return process;
}

bool ProcessTable::unfold_if_named(std::size_t place, std::string_view name) {
    if (place >= size() || !is_folded(place) || !same_bytes(names_.name_at(place), name)) return false;
    unfold(place);
    return true;
}

Process& ProcessTable::house_awake(std::unique_ptr<Process> process) {
    ++awake_count_;
    unsettle(process->place);
    woken_.push_back({process->place, process->rate});
    homes_[process->place] = {process.get(), 0};
    return *process.release();
}

void ProcessTable::free_awake(std::size_t place) {
    const std::unique_ptr<Process> process(homes_[place].process());
    awake_bytes_ -= homes_[place].awake_bytes();
    --awake_count_;
    forget_unsettled(place);
}

void ProcessTable::note_receiver(std::size_t sender, std::size_t receiver) {
    if (sender >= size()) return;
    if (sender >= receivers_.size()) receivers_.resize(homes_.capacity(), Directory::nowhere);
    receivers_[sender] = static_cast<std::uint32_t>(receiver);
}

void ProcessTable::reserve(std::size_t count) {
    homes_.reserve(count);
    names_.reserve(count);
    timer_ranks_.reserve(count);
}

Process* ProcessTable::take_next_from(ProcessTable& other) {
    TANDEM_CHECK(size() < other.size() && !other.rests(size()));
    if (place_of(other.at_to_read(size()).name()) != Directory::nowhere) return nullptr;
    other.unfolded_.clear();
    std::unique_ptr<Process> process(std::exchange(other.homes_[size()], {nullptr, 0}).process());
    process->timers.queued_rank = LeastTree::none;
    return &add(std::move(process));
}

void ProcessTable::add_in_order(std::string_view name) {
    in_order_->add(name);
    if (!in_order_->is_outgrown()) return;
    in_order_.reset();
    narrow_searches_ = 0;
}

Process& ProcessTable::add(std::unique_ptr<Process> fresh) {
    fresh->place = static_cast<std::uint32_t>(size());
    names_.add(fresh->name());
    if (in_order_) [[unlikely]]
        add_in_order(fresh->name());
    make_room_in(homes_);
    homes_.emplace_back(nullptr, 0);
    Process& process = house_awake(std::move(fresh));
    note_change(process.place);
    return process;
}

std::unique_ptr<Process> ProcessTable::unpack(std::size_t place, Buffer& body) const {
    std::unique_ptr<Process> process = blank_record_for(place);
    records_.unpack(homes_[place].packed(), *process, body);
    return process;
}

void ProcessTable::peek_at_pinned(std::string_view name, RestingRecords::Packed packed,
                                  const std::function<void(const Process&)>& look) const {
    Buffer body;
    const std::unique_ptr<Process> process = Process::named(name);
    records_.unpack(packed, *process, body);
    look(*process);
}

// It calls no user code: the state is loaded by the process's next step, where a failure can park it.
Process& ProcessTable::wake(std::size_t place) {
    std::unique_ptr<Process> process = unpack(place, body_);
    process->instance.keep_borrowed_bytes();
    if (body_.capacity() > 64 * limits::kib) body_ = Buffer();
    process->timers.queued_rank = timer_ranks_.at(place);
    records_.release(homes_[place].packed().address);
    if (is_buried(place)) {
        names_.bring_back(place, process->name());
        if (in_order_) add_in_order(process->name());
    }
    return house_awake(std::move(process));
}

void ProcessTable::write_record(std::size_t place, std::uint32_t module, Buffer& out) const {
    if (rests(place)) {
        wire::put(out, name_at(place));
        return records_.write_body(homes_[place].packed(), module, out);
    }
    peek(place, [&](const Process& process) {
        wire::put(out, process.name());
        write_body(process, module, out);
    });
}

// Of one that rests, or is folded.
void ProcessTable::prefetch_parts(std::size_t place) const {
    const Home& home = homes_[place];
    names_.prefetch_start(place);
    if (home.is_folded()) return prefetch_lines<1 + state_lines>(&home.fold().fields());
    records_.store()->prefetch(home.packed().address);
    timer_ranks_.prefetch(place);
}

void ProcessTable::prefetch(std::string_view name) const {
    if (any_is_on_disk()) prefetch(names_.guess(hash64(name)));
}

// Each step is a miss of the processor's cache, so it is taken for a batch at a time.
void ProcessTable::prefetch_all(std::span<const std::uint64_t> hashes) const {
    std::array<std::size_t, 32> places{};
    while (!hashes.empty()) {
        const auto batch = hashes.first(std::min(places.size(), hashes.size()));
        hashes = hashes.subspan(batch.size());
        for (const std::uint64_t hash : batch) prefetch_slot(hash);
        std::ranges::transform(batch, places.begin(), [this](std::uint64_t hash) { return guess_place(hash); });
        for (const std::size_t place : std::span(places).first(batch.size())) prefetch_to_change(place);
        for (const std::size_t place : std::span(places).first(batch.size())) timer_ranks_.prefetch_to_lower(place);
        for (const std::size_t place : std::span(places).first(batch.size())) prefetch(place);
        for (const std::size_t place : std::span(places).first(batch.size())) prefetch_state(place);
    }
}

// By run alone, which can be counted and need not be compared.
void ProcessTable::sort_as_stored(std::vector<std::uint32_t>& places) const {
    const auto run_of = [&](std::size_t place) -> std::size_t {
        return rests(place) ? homes_[place].packed().address.run : 0;
    };
    std::vector<std::uint32_t> starts;
    for (const std::uint32_t place : places) {
        starts.resize(std::max(starts.size(), run_of(place) + 1));
        ++starts[run_of(place)];
    }
    std::exclusive_scan(starts.begin(), starts.end(), starts.begin(), 0U);
    for (const std::uint32_t place : std::vector(places)) places[starts[run_of(place)]++] = place;
}

std::size_t ProcessTable::take_as_stored(std::vector<std::uint32_t>& places) const {
    constexpr std::ptrdiff_t lead_in_memory = 12;
    constexpr std::ptrdiff_t lead_on_disk = 128;
    const auto ahead = [&](std::ptrdiff_t lead) { return places.rbegin()[std::min(lead, std::ssize(places) - 1)]; };
    if (const std::size_t far = ahead(lead_on_disk + lead_in_memory); far < size()) prefetch_lines<1>(&homes_[far]);
    if (const std::size_t later = ahead(lead_on_disk); later < size() && rests(later))
        records_.store()->prefetch_run(homes_[later].packed().address);
    if (const std::size_t soon = ahead(lead_in_memory); soon < size() && !is_on_disk(soon)) prefetch(soon);
    const std::size_t place = places.back();
    places.pop_back();
    return place;
}

void ProcessTable::divide(Range range, ProcessTable& other, const OnMoved& on_moved) {
    constexpr std::size_t look_ahead = 16;
    // A cut knows processes by their places.
    for (std::size_t place = 0; cut_watcher_ != nullptr && place < size(); ++place)
        cut_watcher_->before_process_changes(place);
    other.records_.share(records_);
    const std::vector<Home> homes = std::exchange(homes_, {});
    const Directory names = std::exchange(names_, {});
    const PlaceSet unsettled = unsettled_;
    const LeastTree ranks = std::exchange(timer_ranks_, {});
    in_order_.reset();
    receivers_ = std::vector<std::uint32_t>();
    unsettled_ = {};
    awake_count_ = folded_count_ = unsettled_count_ = awake_bytes_ = 0;
    woken_.clear();
    unfolded_.clear();
    stirred_.clear();
    for (std::size_t place = 0; place < homes.size(); ++place) {
        if (place + look_ahead < homes.size() && homes[place + look_ahead].has_record())
            prefetch_lines<record_lines>(homes[place + look_ahead].process());
        Home home = homes[place];
        home.noted_in = 0;
        const std::string_view name =
            names.is_away(place) ? records_.name_in(home.packed().address) : names.name_at(place);
        const bool moves = range.contains(point_of(name));
        ProcessTable& table = moves ? other : *this;
        const auto new_place = static_cast<std::uint32_t>(table.size());
        table.timer_ranks_.set(new_place, ranks.at(place));
        table.names_.add_unindexed(name);
        if (names.is_away(place)) table.names_.send_away(new_place);
        make_room_in(table.homes_);
        table.homes_.push_back(home);
        if (home.rests()) {
            const Habit& habit = records_.habit(home.packed().habit);
            if (moves) on_moved(habit.type != nullptr ? std::optional(habit.tally) : std::nullopt, nullptr);
            continue;
        }
        ++table.awake_count_;
        table.awake_bytes_ += home.awake_bytes();
        if (home.is_folded()) {
            ++table.folded_count_;
            if (moves) on_moved(folds().tally_of(home.fold()), nullptr);
            continue;
        }
        Process& process = *home.process();
        process.place = new_place;
        if (unsettled.contains(place)) table.unsettle(new_place);
        if (moves) on_moved(process.instance ? std::optional(process.tally) : std::nullopt, &process);
    }
    names_.index_all();
    other.names_.index_all();
}

void ProcessTable::swap_records(ProcessTable& other) {
    homes_.swap(other.homes_);
    round_ = other.round_ = std::max(round_, other.round_);
    begin_round();
    other.begin_round();
    std::swap(unsettled_, other.unsettled_);
    std::swap(unsettled_count_, other.unsettled_count_);
    std::swap(awake_count_, other.awake_count_);
    std::swap(folded_count_, other.folded_count_);
    woken_.swap(other.woken_);
    unfolded_.swap(other.unfolded_);
    stirred_.swap(other.stirred_);
    std::swap(timer_ranks_, other.timer_ranks_);
    std::swap(names_, other.names_);
    in_order_.swap(other.in_order_);
    records_.swap(other.records_);
    std::swap(awake_bytes_, other.awake_bytes_);
}

void ProcessTable::tidy_rare(Process& process) {
    note_change(process.place);
    if (process.ties && process.ties->empty()) process.ties.reset();
    if (process.instance || process.ties || process.output || !process.producers.empty()) return;
    const std::size_t place = process.place;
    const std::size_t last = size() - 1;
    if (is_folded(last)) unfold(last);
    note_change(last);
    if (digests_ != nullptr) {
        digests_->keep_name(place, process.name());
        if (place != last) digests_->keep_name(last, name_at(last));
    }
    names_.remove(place, name_at(last));
    free_awake(place);
    timer_ranks_.set(place, timer_ranks_.at(last));
    timer_ranks_.set(last, LeastTree::none);
    homes_[place] = homes_[last];
    homes_.pop_back();
    forget_unsettled(last);
    if (place != last && !rests(place)) {
        homes_[place].process()->place = static_cast<std::uint32_t>(place);
        unsettle(place);
    }
    if (4 * homes_.size() + limits::kib < homes_.capacity()) homes_.shrink_to_fit();
}

void ProcessTable::check_indexes() const {
    std::size_t awake = 0;
    std::size_t folded = 0;
    std::size_t unsettled = 0;
    std::uint64_t bytes = 0;
    for (std::size_t place = 0; place < size(); ++place) {
        TANDEM_CHECK(is_buried(place) || place_of(name_at(place)) == place);
        const bool is_noted = homes_[place].noted_in == round_;
        TANDEM_CHECK(changes_.contains(place) || !is_noted);
        TANDEM_CHECK(is_buried(place) == (rests(place) && habit_at(place).is_buried));
        if (rests(place)) continue;
        ++awake;
        unsettled += is_unsettled(place) ? 1 : 0;
        bytes += homes_[place].awake_bytes();
        if (is_folded(place)) {
            ++folded;
            TANDEM_CHECK(is_settled(place) && !is_noted);
            peek(place, [&](const Process& process) {
                TANDEM_CHECK(TimerQueue::earliest_rank_of(process.timers) == timer_ranks_.at(place));
            });
            continue;
        }
        const Process* const process = record_at(place);
        TANDEM_CHECK(process->place == place && process->name() == name_at(place));
        TANDEM_CHECK(process->timers.queued_rank == timer_ranks_.at(place));
        TANDEM_CHECK(is_unsettled(place) || (process->is_plain() && !is_noted));
    }
    TANDEM_CHECK(names_.size() == size() && awake == awake_count_ && bytes == awake_bytes_);
    TANDEM_CHECK(folded == folded_count_ && unsettled == unsettled_count_ && !unsettled_.first_from(size()));
}

}  // namespace tandem::runtime
