#include "runtime/state/process_table.hpp"

#include "base/check.hpp"

namespace tandem::runtime {
namespace {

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

void ProcessTable::index(Record record) {
    const std::uint64_t hash = hash64(record.name());
    std::size_t at = hash & mask();
    while (!slots_[at].is_free()) at = (at + 1) & mask();
    slots_[at] = {hash, record};
    TANDEM_CHECK(slots_[at].record() == record);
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
