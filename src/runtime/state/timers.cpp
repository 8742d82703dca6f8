#include "runtime/state/timers.hpp"

#include <boost/container/static_vector.hpp>

#include "base/prefetch.hpp"
#include "runtime/state/process.hpp"

namespace tandem::runtime {
namespace {

struct SavedTimer {
    TimerKey key;
    ByteView message;
};

}  // namespace

void TimerSet::add(TimerKey key, ByteView message) {
    last_id_ = key.id;
    if (only_.id == 0) {
        only_ = key;
        only_message_ = message;
        return;
    }
    if (!more_) more_ = std::make_unique<More>();
    more_->messages.emplace(key, message);
    more_->due_by_id.emplace(key.id, key.due);
}

void TimerSet::cancel(std::uint64_t id) {
    if (only_.id == id) {
        only_.id = 0;
    } else if (more_) {
        if (const auto found = more_->due_by_id.find(id); found != more_->due_by_id.end()) take({found->second, id});
    }
}

std::optional<TimerKey> TimerSet::earliest() const {
    if (!more_ || more_->messages.empty()) return only_.id == 0 ? std::nullopt : std::optional(only_);
    const TimerKey other = more_->messages.begin()->first;
    return only_.id == 0 ? other : std::min(only_, other);
}

ByteView TimerSet::message_of(std::uint64_t id) const {
    if (id != 0 && only_.id == id) return only_message_;
    if (!more_) return {};
    const auto found = more_->due_by_id.find(id);
    if (found == more_->due_by_id.end()) return {};
    const TimerKey key{found->second, id};
    return (more_->deadlines.contains(key) ? more_->deadlines : more_->messages).at(key);
}

void TimerSet::replace(std::uint64_t id, std::string message) {
    (only_.id == id ? only_message_ : more_->messages.at({more_->due_by_id.at(id), id})) = std::move(message);
}

std::string TimerSet::take(TimerKey key) {
    if (only_.id == key.id) {
        only_.id = 0;
        return std::move(only_message_);
    }
    more_->due_by_id.erase(key.id);
    auto timer = more_->messages.extract(key);
    return std::move((timer.empty() ? more_->deadlines.extract(key) : std::move(timer)).mapped());
}

void TimerSet::add_deadline(TimerKey key, ByteView message) {
    last_id_ = key.id;
    ensure(more_).deadlines.emplace(key, message);
    more_->due_by_id.emplace(key.id, key.due);
}

std::optional<WallTime> TimerSet::deadline_after(WallTime time) const {
    if (!more_) return std::nullopt;
    const auto found = more_->deadlines.upper_bound(TimerKey::last_at(time));
    return found == more_->deadlines.end() ? std::nullopt : std::optional(found->first.due);
}

void TimerSet::release_deadlines(WallTime through) {
    while (has_deadlines() && more_->deadlines.begin()->first.due <= through)
        more_->messages.insert(more_->deadlines.extract(more_->deadlines.begin()));
}

void TimerSet::save_deadlines(Buffer& out) const {
    wire::put(out, more_ ? more_->deadlines.size() : 0);
    if (!more_) return;
    for (const auto& [key, message] : more_->deadlines) wire::put(out, SavedTimer{key, message});
}

void TimerSet::load_deadlines(wire::Reader& in) {
    for (const SavedTimer& timer : in.get<std::vector<SavedTimer>>()) add_deadline(timer.key, timer.message);
}

// In order of firing, so that the bytes do not show which timer has the inline place.
void TimerSet::save(Buffer& out) const {
    wire::put(out, size() - (more_ ? more_->deadlines.size() : 0));
    bool only_is_left = only_.id != 0;
    if (more_) {
        for (const auto& [key, message] : more_->messages) {
            if (only_is_left && only_ < key) {
                wire::put(out, SavedTimer{only_, only_message_});
                only_is_left = false;
            }
            wire::put(out, SavedTimer{key, message});
        }
    }
    if (only_is_left) wire::put(out, SavedTimer{only_, only_message_});
}

void TimerSet::load(wire::Reader& in) {
    for (const SavedTimer& timer : in.get<std::vector<SavedTimer>>()) add(timer.key, timer.message);
}

bool TimerQueue::ByKeyThenName::operator()(const Queued& one, const Queued& other) const {
    if (one.first != other.first) return one.first < other.first;
    return one.second != other.second && one.second->name < other.second->name;
}

void TimerQueue::enqueue(Process& process) {
    if (!process.timers) return;
    TimerSet& timers = *process.timers;
    const std::optional<TimerKey> earliest = timers.earliest();
    if (!earliest || (timers.queued_as_.id != 0 && timers.queued_as_ <= *earliest)) return;
    remove(process);
    timers.queued_as_ = *earliest;
    queue_.emplace(*earliest, &process);
    ++insertions_;
    note_front();
}

void TimerQueue::remove(Process& process) {
    if (!process.timers || process.timers->queued_as_.id == 0) return;
    queue_.erase({std::exchange(process.timers->queued_as_, {}), &process});
    note_front();
}

TimerQueue TimerQueue::take_if(const std::function<bool(const Process&)>& leaves) {
    TimerQueue taken;
    // Each process is fetched while the tree is walked on, since both are usually out of the cache.
    constexpr std::size_t batch_size = 16;
    for (auto next = queue_.begin(); next != queue_.end();) {
        boost::container::static_vector<decltype(next), batch_size> batch;
        for (; next != queue_.end() && batch.size() < batch_size; ++next) {
            prefetch_bytes(&next->second->place);
            batch.push_back(next);
        }
        for (const auto each : batch) {
            if (leaves(*each->second)) taken.queue_.insert(taken.queue_.end(), queue_.extract(each));
        }
    }
    taken.insertions_ = insertions_;
    taken.note_front();
    note_front();
    return taken;
}

Process* TimerQueue::take_due(TimerKey last) {
    while (next_due_ <= last.due && !queue_.empty() && queue_.begin()->first <= last) {
        const auto [key, process] = *queue_.begin();
        remove(*process);
        if (process->timers->earliest() == key) return process;
        enqueue(*process);
    }
    return nullptr;
}

std::optional<TimerKey> TimerQueue::cut(std::size_t most, WallTime horizon) const {
    if (queue_.size() <= most) return std::nullopt;
    auto last = queue_.begin();
    for (std::size_t count = 1; count < most && last->first.due <= horizon; ++count) ++last;
    return std::min(last->first, TimerKey::last_at(horizon));
}

}  // namespace tandem::runtime
