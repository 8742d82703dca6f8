#include "runtime/state/process_table.hpp"

#include "base/check.hpp"

namespace tandem::runtime {
namespace {

constexpr std::size_t look_ahead = 16;  // How many records a walk prefetches.

// A lookup that goes past its first slot is mispredicted, so an index is kept sparse while that costs little memory.
std::size_t most_records_in(std::size_t slots) {
    constexpr std::size_t most_sparse_slots = 4096;
    return slots / 8 * (slots < most_sparse_slots ? 3 : 6);
}

}  // namespace

void ProcessTable::Record::destroy() const {
    if (rests()) {
        delete resting();
    } else {
        delete process();
    }
}

ProcessTable::~ProcessTable() {
    for (const Record record : all_) record.destroy();
}

PlaceSet ProcessTable::take_changes() {
    if (changes_before_cut_) changes_.insert_all(*std::exchange(changes_before_cut_, nullptr));
    return std::exchange(changes_, {});
}

void ProcessTable::watch_for_cut(ChangeWatcher* watcher) {
    cut_watcher_ = watcher;
    if (watcher != nullptr) ensure(changes_before_cut_).insert_all(std::exchange(changes_, {}));
}

std::string_view ProcessTable::name_with_hash(std::uint64_t hash) const {
    const Record record = probe(hash, [&](Record found) { return hash64(found.name()) == hash; });
    return record == Record() ? std::string_view() : record.name();
}

void ProcessTable::note_first_change(std::size_t place) {
    const bool is_first = !changes_before_cut_ || !changes_before_cut_->contains(place);
    if (watcher_ != nullptr && is_first) watcher_->before_process_changes(place);
    if (cut_watcher_ != nullptr) cut_watcher_->before_process_changes(place);
    changes_.insert(place);
}

Process& ProcessTable::add(std::string_view name) {
    if (all_.size() == all_.capacity()) all_.reserve(all_.size() + all_.size() / 4 + 16);  // Doubling wastes more.
    const Record record = all_.emplace_back(new Process{.name = std::string(name)});
    record.place() = static_cast<std::uint32_t>(all_.size() - 1);
    toggle_in_checksum(record);
    if (all_.size() <= most_records_in(slots_.size())) {
        index(record);
    } else {
        index_all(2 * slots_.size());
    }
    return to_change(record);
}

Process& ProcessTable::wake(Record record) {
    Process* const process = record.resting()->wake(habits_).release();
    replace(record, Record(process));
    return *process;
}

void ProcessTable::replace(Record old, Record fresh) {
    const std::uint64_t hash = hash64(fresh.name());
    slots_[slot_of(old, hash)] = {hash, fresh};
    all_[fresh.place()] = fresh;
    old.destroy();
}

void ProcessTable::forget_producer(ProducerId producer) {
    for (std::size_t place = size(); place-- > 0;) {  // Backwards, since a removal moves the last one.
        bool knows_it = false;
        peek(place, [&](const Process& process) { knows_it = process.producers.numbering(producer).seq != 0; });
        if (!knows_it) continue;
        change(place, [&](Process& process) { process.producers.forget(producer); });
        if (awake_at(place) != nullptr) tidy(at(place));
    }
}

void ProcessTable::forget_producers(const std::function<bool(ProducerId)>& is_unwanted) {
    std::vector<ProducerId> unwanted;
    const auto gather = [&](ProducerId producer, std::size_t /*bytes*/) {
        if (is_unwanted(producer)) unwanted.push_back(producer);
    };
    for (std::size_t place = size(); place-- > 0; unwanted.clear()) {
        peek(place, [&](const Process& process) { process.producers.for_each(gather); });
        if (unwanted.empty()) continue;
        change(place, [&](Process& process) { process.producers.forget_all(unwanted); });
        if (awake_at(place) != nullptr) tidy(at(place));
    }
}

std::size_t ProcessTable::slot_of(Record record, std::uint64_t hash) const {
    std::size_t at = hash & mask();
    while (slots_[at].record() != record) at = (at + 1) & mask();
    return at;
}

void ProcessTable::index(Record record, std::uint64_t hash) {
    std::size_t at = hash & mask();
    while (!slots_[at].is_free()) at = (at + 1) & mask();
    slots_[at] = {hash, record};
    TANDEM_CHECK(slots_[at].record() == record);
}

// `hashes` are those of the names, by place.
void ProcessTable::index_afresh(std::span<const std::uint64_t> hashes) {
    std::size_t slots = fewest_slots;
    while (size() > most_records_in(slots)) slots *= 2;
    slots_.assign(slots, Slot{});
    for (std::size_t place = 0; place < size(); ++place) {
        if (place + look_ahead < size()) prefetch_slot(hashes[place + look_ahead]);
        index(all_[place], hashes[place]);
    }
}

void ProcessTable::divide(Range range, ProcessTable& other, const OnMoved& on_moved) {
    for (std::size_t place = 0; cut_watcher_ != nullptr && place < size(); ++place)
        cut_watcher_->before_process_changes(place);
    other.habits_ = habits_;
    checksum_ = 0;
    const std::vector<Record> whole = std::exchange(all_, {});
    std::vector<std::uint64_t> own_hashes;
    std::vector<std::uint64_t> other_hashes;
    for (std::size_t place = 0; place < whole.size(); ++place) {
        if (place + look_ahead < whole.size())
            prefetch_lines<sizeof(Process) / cache_line + 1>(whole[place + look_ahead].process());
        if (place + look_ahead / 2 < whole.size()) prefetch_lines<1>(whole[place + look_ahead / 2].name().data());
        const Record record = whole[place];
        const bool moves = range.contains(point_of(record.name()));
        ProcessTable& table = moves ? other : *this;
        record.place() = static_cast<std::uint32_t>(table.size());
        table.all_.push_back(record);
        table.toggle_in_checksum(record);
        (moves ? other_hashes : own_hashes).push_back(hash64(record.name()));
        if (!moves) continue;
        if (record.rests()) {
            on_moved(record.resting()->tally(habits_), nullptr);
        } else {
            const Process& process = *record.process();
            on_moved(process.instance ? std::optional(process.tally) : std::nullopt, &process);
        }
    }
    index_afresh(own_hashes);
    other.index_afresh(other_hashes);
}

void ProcessTable::swap_records(ProcessTable& other) {
    all_.swap(other.all_);
    slots_.swap(other.slots_);
    habits_.swap(other.habits_);
    std::swap(checksum_, other.checksum_);
}

void ProcessTable::index_all(std::size_t slots) {
    slots_.assign(slots, Slot{});
    for (const Record each : all_) index(each);
}

void ProcessTable::unindex(Record record) {
    std::size_t at = slot_of(record, hash64(record.name()));
    slots_[at] = {};
    // A lookup stops at a free slot, so those that follow the new one must find their places again.
    for (at = (at + 1) & mask(); !slots_[at].is_free(); at = (at + 1) & mask()) {
        index(std::exchange(slots_[at], {}).record());
    }
}

void ProcessTable::tidy_rare(Process& process) {
    note_change(process.place);
    if (process.ties && process.ties->empty()) process.ties.reset();
    if (process.instance || process.ties || process.output || !process.producers.empty()) return;
    const Record record(&process);
    note_change(all_.size() - 1);
    unindex(record);
    toggle_in_checksum(record);
    toggle_in_checksum(all_.back());
    all_.back().place() = process.place;
    toggle_in_checksum(all_.back());
    all_[process.place] = all_.back();
    all_.pop_back();
    record.destroy();
    if (slots_.size() == fewest_slots || 16 * all_.size() > slots_.size()) return;
    index_all(std::max(slots_.size() / 4, fewest_slots));
    slots_.shrink_to_fit();
    all_.shrink_to_fit();
}

}  // namespace tandem::runtime
