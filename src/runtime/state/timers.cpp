#include "runtime/state/timers.hpp"

#include "runtime/state/envelope.hpp"

namespace tandem::runtime {
namespace {

struct SavedTimer {
    TimerKey key;
    ByteView message;
};

// Without the list that a plain decoding would allocate, since every waking process comes here.
void read_saved_timers(wire::Reader& in, const auto& take) {
    for (auto left = in.varint(); left != 0; --left) {
        const auto timer = in.get<SavedTimer>();
        if (!in.ok()) return;
        take(timer.key, timer.message);
    }
}

}  // namespace

void TimerSet::add(TimerKey key, ByteView message) {
    last_id_ = key.id;
    if (const std::optional<std::size_t> free = inline_place_of(0)) {
        keys_[*free] = key;
        messages_[*free] = message;
        return;
    }
    if (!more_) more_ = std::make_unique<More>();
    more_->messages.emplace(key, message);
    more_->due_by_id.emplace(key.id, key.due);
}

void TimerSet::cancel(std::uint64_t id) {
    if (const std::optional<std::size_t> place = inline_place_of(id)) {
        keys_[*place].id = 0;
    } else if (more_) {
        if (const auto found = more_->due_by_id.find(id); found != more_->due_by_id.end()) take({found->second, id});
    }
}

std::optional<TimerKey> TimerSet::earliest() const {
    std::optional<TimerKey> first;
    if (more_ && !more_->messages.empty()) first = more_->messages.begin()->first;
    for (const TimerKey& key : keys_) {
        if (key.id != 0 && (!first || key < *first)) first = key;
    }
    return first;
}

ByteView TimerSet::message_of(std::uint64_t id) const {
    if (const std::optional<std::size_t> place = inline_place_of(id); place && id != 0) return messages_[*place];
    if (!more_) return {};
    const auto found = more_->due_by_id.find(id);
    if (found == more_->due_by_id.end()) return {};
    const TimerKey key{found->second, id};
    return (more_->deadlines.contains(key) ? more_->deadlines : more_->messages).at(key);
}

void TimerSet::replace(std::uint64_t id, std::string message) {
    const std::optional<std::size_t> place = inline_place_of(id);
    (place ? messages_[*place] : more_->messages.at({more_->due_by_id.at(id), id})) = std::move(message);
}

std::string TimerSet::take(TimerKey key) {
    if (const std::optional<std::size_t> place = inline_place_of(key.id)) {
        keys_[*place].id = 0;
        return std::move(messages_[*place]);
    }
    more_->due_by_id.erase(key.id);
    auto timer = more_->messages.extract(key);
    return std::move((timer.empty() ? more_->deadlines.extract(key) : std::move(timer)).mapped());
}

WallTime TimerSet::due_of(std::uint64_t id, Duration stepped) const {
    const std::optional<std::size_t> place = inline_place_of(id);
    return (place ? keys_[*place].due : more_->due_by_id.at(id)) + (stepped - clock_stepped_);
}

void TimerSet::put_off_delays(Duration by) {
    std::vector<TimerKey> delays;
    in_order([&](TimerKey key, ByteView message) {
        if (!envelope_in(message, Envelope::Kind::dated)) delays.push_back(key);
    });
    const std::uint64_t last_id = last_id_;
    for (const TimerKey key : delays) add({key.due + by, key.id}, take(key));
    last_id_ = last_id;
}

void TimerSet::add_deadline(TimerKey key, ByteView message) {
    last_id_ = key.id;
    if (!more_) more_ = std::make_unique<More>();
    more_->deadlines.emplace(key, message);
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
    read_saved_timers(in, [this](TimerKey key, ByteView message) { add_deadline(key, message); });
    // If two had one id, `save` would write a wrong count.
    if (more_ && more_->due_by_id.size() != more_->messages.size() + more_->deadlines.size()) in.fail();
}

void TimerSet::save(Buffer& out) const {
    wire::put(out, size() - (more_ ? more_->deadlines.size() : 0));
    in_order([&](TimerKey key, ByteView message) { wire::put(out, SavedTimer{key, message}); });
}

void TimerSet::load(wire::Reader& in) {
    read_saved_timers(in, [this](TimerKey key, ByteView message) { add(key, message); });
}

}  // namespace tandem::runtime
