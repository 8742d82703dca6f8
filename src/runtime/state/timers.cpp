#include "runtime/state/timers.hpp"

#include "base/check.hpp"
#include "runtime/state/envelope.hpp"

namespace tandem::runtime {
namespace {

struct SavedTimer {
    TimerKey key;
    ByteView message;
};

// Without the list that a plain decoding would allocate, since every process that is loaded comes here.
void read_saved_timers(wire::Reader& in, const auto& take) {
    for (auto left = in.varint(); left != 0; --left) {
        const auto timer = in.get<SavedTimer>();
        if (!in.ok()) return;
        take(timer.key, timer.message);
    }
}

}  // namespace

TimerSet::Annex& TimerSet::own_annex() {
    if (annex_ && annex_->use_count() == 1) return *annex_;
    boost::intrusive_ptr<Annex> own(new Annex);
    if (annex_) {
        TANDEM_CHECK(annex_->third.id == 0 && !annex_->more);
        own->clock_stepped = annex_->clock_stepped;
        std::copy_n(annex_->messages.begin(), keys_.size(), own->messages.begin());
    }
    annex_ = std::move(own);
    return *annex_;
}

TimerSet::More& TimerSet::own_more() {
    Annex& annex = own_annex();
    if (!annex.more) annex.more = std::make_unique<More>();
    return *annex.more;
}

void TimerSet::Annexes::drop_unused() {
    for (boost::intrusive_ptr<Annex>& known : known_) {
        if (known && known->use_count() == 1) known.reset();
    }
}

// Free slots must be alike too, or this set would keep another process's message after that was erased.
bool TimerSet::could_use(const Annex& other) const {
    return other.clock_stepped == annex_->clock_stepped && same_bytes(annex_->messages[0], other.messages[0]) &&
           same_bytes(annex_->messages[1], other.messages[1]);
}

void TimerSet::share_annex(Annexes& annexes) {
    constexpr std::size_t longest_shared = 64;  // Longer ones are seldom alike, and count for their process.
    if (empty()) annex_.reset();
    if (!has_own_annex()) return;
    if (annex_->more && annex_->more->due_by_id.empty()) annex_->more.reset();
    if (annex_->more || annex_->third.id != 0) return;
    for (std::size_t slot = 0; slot < slots; ++slot) {
        if (key_in(slot).id == 0) Message().swap(annex_->messages[slot]);
    }
    for (const boost::intrusive_ptr<Annex>& known : annexes.known_) {
        if (!known || !could_use(*known)) continue;
        annex_ = known;
        return;
    }
    const auto is_long = [](const Message& message) { return message.capacity() > longest_shared; };
    if (std::ranges::any_of(annex_->messages, is_long)) return;
    const auto users = [](const boost::intrusive_ptr<Annex>& known) { return known ? known->use_count() : 0; };
    *std::ranges::min_element(annexes.known_, {}, users) = annex_;
}

std::size_t TimerSet::own_annex_bytes() const {
    if (!has_own_annex()) return 0;
    std::size_t bytes = sizeof(Annex);
    for (const Message& message : annex_->messages) bytes += message.capacity();
    return bytes;
}

std::optional<std::size_t> TimerSet::slot_of(std::uint64_t id) const {
    for (std::size_t slot = 0; annex_ && slot < slots; ++slot) {
        if (key_in(slot).id == id) return slot;
    }
    return std::nullopt;
}

std::size_t TimerSet::sort_slots(std::array<std::uint8_t, slots>& sorted) const {
    std::size_t taken = 0;
    for (std::size_t slot = 0; slot < slots; ++slot) {
        if (key_in(slot).id == 0) continue;
        std::size_t at = taken++;
        for (; at != 0 && key_in(slot) < key_in(sorted[at - 1]); --at) sorted[at] = sorted[at - 1];
        sorted[at] = static_cast<std::uint8_t>(slot);
    }
    return taken;
}

void TimerSet::add_with_other_message(TimerKey key, ByteView message) {
    Annex& annex = own_annex();
    if (const std::optional<std::size_t> free = slot_of(0)) {
        key_in(*free) = key;
        annex.messages[*free].assign(message.data(), message.size());
        return;
    }
    More& more = own_more();
    more.messages.emplace(key, message);
    more.due_by_id.emplace(key.id, key.due);
}

void TimerSet::cancel_in_annex(std::uint64_t id) {
    if (!annex_ || id == 0) return;
    if (annex_->third.id == id) {
        annex_->third.id = 0;
    } else if (const More* const further = more()) {
        if (const auto found = further->due_by_id.find(id); found != further->due_by_id.end())
            take({found->second, id});
    }
}

const TimerKey* TimerSet::first_of_more() const {
    return more()->messages.empty() ? nullptr : &more()->messages.begin()->first;
}

ByteView TimerSet::message_of(std::uint64_t id) const {
    if (const std::optional<std::size_t> slot = slot_of(id); slot && id != 0) return annex_->messages[*slot];
    const More* const further = more();
    if (further == nullptr) return {};
    const auto found = further->due_by_id.find(id);
    if (found == further->due_by_id.end()) return {};
    const TimerKey key{found->second, id};
    return (further->deadlines.contains(key) ? further->deadlines : further->messages).at(key);
}

void TimerSet::replace(std::uint64_t id, std::string message) {
    Annex& annex = own_annex();
    if (const std::optional<std::size_t> slot = slot_of(id)) {
        annex.messages[*slot].assign(message.data(), message.size());
    } else {
        annex.more->messages.at({annex.more->due_by_id.at(id), id}) = std::move(message);
    }
}

std::string TimerSet::take(TimerKey key) {
    if (const std::optional<std::size_t> slot = slot_of(key.id)) {
        key_in(*slot).id = 0;
        std::string message{ByteView(annex_->messages[*slot])};
        if (annex_->use_count() == 1) Message().swap(annex_->messages[*slot]);
        return message;
    }
    More& further = *more();
    further.due_by_id.erase(key.id);
    auto timer = further.messages.extract(key);
    return std::move((timer.empty() ? further.deadlines.extract(key) : std::move(timer)).mapped());
}

WallTime TimerSet::due_of(std::uint64_t id, Duration stepped) const {
    const std::optional<std::size_t> slot = slot_of(id);
    return (slot ? key_in(*slot).due : more()->due_by_id.at(id)) + (stepped - clock_stepped());
}

void TimerSet::put_off_delays_to(Duration stepped) {
    const Duration by = stepped - std::exchange(own_annex().clock_stepped, stepped);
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
    More& further = own_more();
    further.deadlines.emplace(key, message);
    further.due_by_id.emplace(key.id, key.due);
}

std::optional<WallTime> TimerSet::deadline_after(WallTime time) const {
    if (more() == nullptr) return std::nullopt;
    const auto found = more()->deadlines.upper_bound(TimerKey::last_at(time));
    return found == more()->deadlines.end() ? std::nullopt : std::optional(found->first.due);
}

void TimerSet::release_deadlines(WallTime through) {
    while (has_deadlines() && more()->deadlines.begin()->first.due <= through)
        more()->messages.insert(more()->deadlines.extract(more()->deadlines.begin()));
}

void TimerSet::save_deadlines(Buffer& out) const {
    wire::put(out, more() == nullptr ? 0 : more()->deadlines.size());
    if (more() == nullptr) return;
    for (const auto& [key, message] : more()->deadlines) wire::put(out, SavedTimer{key, message});
}

void TimerSet::load_deadlines(wire::Reader& in) {
    read_saved_timers(in, [this](TimerKey key, ByteView message) { add_deadline(key, message); });
    // If two had one id, `save` would write a wrong count.
    const More* const further = more();
    if (further != nullptr && further->due_by_id.size() != further->messages.size() + further->deadlines.size())
        in.fail();
}

void TimerSet::save(Buffer& out) const {
    wire::put(out, size() - (more() == nullptr ? 0 : more()->deadlines.size()));
    in_order([&](TimerKey key, ByteView message) { wire::put(out, SavedTimer{key, message}); });
}

void TimerSet::load(wire::Reader& in) {
    read_saved_timers(in, [this](TimerKey key, ByteView message) { add(key, message); });
}

}  // namespace tandem::runtime
