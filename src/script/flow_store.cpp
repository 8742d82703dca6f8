#include "script/flow_store.hpp"

#include <charconv>
#include <ranges>
#include <tandem/asking.hpp>

namespace tandem::script {
namespace {

constexpr std::int64_t kib = 1024;
constexpr std::int64_t most_kept = 1000;
constexpr std::int64_t most_kept_bytes = 8 * kib * kib;  // One event may read them all.
constexpr std::int64_t most_left_over_bytes = kib * kib;

constexpr std::int64_t first_kept_key = -(std::int64_t{1} << 52U);
constexpr std::int64_t first_left_over_key = 2 * first_kept_key;
// A module of 0.7.0 reads a message's size in KiB from what its key has beyond a multiple of this.
constexpr std::int64_t step_of_keys = 8 * kib;

// A WaitingHandler, as package/own.d.ts declares it.
struct FlowEntry {
    std::string_view label;
    std::string_view journal;
};

std::string_view label_in(std::string_view saved) {
    detail::Input in(saved);
    return in.take(in.varint());
}

FlowEntry open_entry(std::string_view saved) {
    detail::Input in(saved);
    const std::string_view label = in.take(in.varint());
    std::optional<Asker> asker;
    detail::get(in, asker);
    return {label, in.take(in.varint())};
}

std::string encode_entry(const FlowEntry& entry) {
    return encode_value(std::tuple(std::string(entry.label), std::optional<Asker>(), std::string(entry.journal)));
}

constexpr std::string_view start_of_kept_label = "(kept ";

std::string label_of_kept(std::string_view message) {
    return std::string(start_of_kept_label).append(message).append(")");
}

// Of the JSON of an object that has only numbers.
std::optional<std::int64_t> find_number(std::string_view json, std::string_view name) {
    const std::string member = std::string("\"").append(name).append("\":");
    const std::size_t place = json.find(member);
    if (place == std::string_view::npos) return std::nullopt;
    std::int64_t number = 0;
    std::from_chars(json.data() + place + member.size(), json.data() + json.size(), number);
    return number;
}

struct Turn {
    std::int64_t time_ms = 0;
    std::optional<std::int64_t> timer;  // A process numbers its timers in order. A module of 0.7.0 wrote only the time.

    [[nodiscard]] bool is_before(const Turn& other) const {
        if (timer && other.timer) return *timer < *other.timer;
        return time_ms != other.time_ms ? time_ms < other.time_ms : other.timer.has_value();
    }
};

}  // namespace

bool FlowStore::is_handler_or_kept(std::int64_t key) {
    return key >= first_kept_key && key != key_of_hand_over;
}

std::optional<std::int64_t> FlowStore::find_receiver(std::string_view message) const {
    constexpr std::string_view start = R"({"receives":{)";
    std::optional<std::int64_t> receiver;
    Turn earliest;
    const std::string timer_of_message = std::string(message) + " timer";
    for (const auto& [key, saved] : std::ranges::subrange(from(key_of_hand_over + 1), entries_.end())) {
        const std::string_view journal = open_entry(saved).journal;
        if (!journal.starts_with(start)) continue;
        const std::string_view receives = journal.substr(start.size(), journal.find('}') - start.size());
        const std::optional<std::int64_t> time_ms = find_number(receives, message);
        if (!time_ms) continue;
        const Turn turn{*time_ms, find_number(receives, timer_of_message)};
        if (receiver && !turn.is_before(earliest)) continue;
        earliest = turn;
        receiver = key.number;
    }
    return receiver;
}

bool FlowStore::expects_messages() const {
    for (auto entry = entries_.rbegin(); entry != entries_.rend() && entry->first.number >= key_of_hand_over; ++entry) {
        if (!open_entry(entry->second).journal.starts_with(R"({"receivesNoMore":)")) return true;
    }
    return false;
}

std::int64_t FlowStore::room_for_kept() const {
    std::int64_t room = most_kept_bytes;
    for (const auto& [key, saved] : std::ranges::subrange(from(first_kept_key), from(key_of_hand_over)))
        room -= std::ssize(saved);
    return room;
}

std::optional<std::string> FlowStore::keep(std::string_view message, std::string_view journal) {
    if (!expects_messages()) return "no handler is waiting for " + std::string(message);
    // All the mail comes before the next round can begin, however fast the loop is. So only its bytes are bounded.
    const std::optional<HandOver> under_way = hand_over();
    if (!under_way && std::distance(from(first_kept_key), from(key_of_hand_over)) >= most_kept)
        return "the process already keeps " + std::to_string(most_kept) + " messages that no handler has received yet";
    const std::string label = label_of_kept(message);
    const std::int64_t room = (under_way ? under_way->room : room_for_kept()) - std::ssize(label) - std::ssize(journal);
    if (room <= 0) {
        return "the process can keep only " + std::to_string(most_kept_bytes / kib / kib) +
               " MiB of messages that no handler has received yet";
    }
    add_below(key_of_hand_over, first_kept_key, label, journal);
    if (under_way) set_hand_over({under_way->number, room});
    return std::nullopt;
}

// Puts a message after the others whose keys lie between `first` and `end`.
void FlowStore::add_below(std::int64_t end, std::int64_t first, std::string_view label, std::string_view journal) {
    const auto next = from(end);
    const std::int64_t last = next == from(first) ? first : std::prev(next)->first.number;
    const std::int64_t key = last - (last - first) % step_of_keys + step_of_keys + std::ssize(journal) / kib;
    entries_.emplace_hint(next, StoreKey{key, {}}, encode_entry({label, journal}));
}

std::optional<std::int64_t> FlowStore::find_kept(std::string_view message, std::optional<std::int64_t> after) const {
    const std::string label = label_of_kept(message);
    for (const auto& [key, saved] :
         std::ranges::subrange(from(after ? *after + 1 : first_kept_key), from(key_of_hand_over))) {
        if (label_in(saved) == label) return key.number;
    }
    return std::nullopt;
}

FlowStore::Counts FlowStore::leave_kept_over() {
    Counts counts;
    for (auto kept = from(first_kept_key); kept != entries_.end() && kept->first.number < key_of_hand_over;) {
        const auto [label, journal] = open_entry(kept->second);
        ++counts[std::string(label.substr(start_of_kept_label.size(), label.size() - start_of_kept_label.size() - 1))];
        add_below(first_kept_key, first_left_over_key, label,
                  std::string(R"({"isLeftOver":true,)").append(journal.substr(1)));
        kept = entries_.erase(kept);
    }
    if (!counts.empty()) trim_left_over();
    return counts;
}

void FlowStore::trim_left_over() {
    auto oldest = from(first_kept_key);
    for (std::int64_t count = 0, bytes = 0; oldest != entries_.begin() && count < most_kept; ++count, --oldest) {
        bytes += std::ssize(std::prev(oldest)->second);
        if (bytes > most_left_over_bytes) break;
    }
    entries_.erase(entries_.begin(), oldest);
}

std::optional<FlowStore::HandOver> FlowStore::hand_over() const {
    const auto found = entries_.find({key_of_hand_over, {}});
    if (found == entries_.end()) return std::nullopt;
    const std::string_view journal = open_entry(found->second).journal;
    return HandOver{find_number(journal, "number").value_or(0), find_number(journal, "room").value_or(0)};
}

void FlowStore::set_hand_over(HandOver hand_over) {
    const std::string journal =
        R"({"number":)" + std::to_string(hand_over.number) + R"(,"room":)" + std::to_string(hand_over.room) + "}";
    entries_[{key_of_hand_over, {}}] = encode_entry({"(handing over)", journal});
}

std::int64_t FlowStore::next_hand_over(std::int64_t now_us) const {
    return std::max(now_us, hand_over().value_or(HandOver()).number + 1);
}

void FlowStore::begin_hand_over(std::int64_t number) {
    set_hand_over({number, room_for_kept()});
}

void FlowStore::end_hand_over(std::int64_t number) {
    if (const std::optional<HandOver> under_way = hand_over(); under_way && under_way->number == number)
        entries_.erase({key_of_hand_over, {}});
}

}  // namespace tandem::script
