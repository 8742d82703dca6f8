#include "runtime/execute/worklist.hpp"

#include "protocol/parcel.hpp"

namespace tandem::runtime {
namespace {

template <class Family, class Frame>
bool begins_with(ByteView frames) {
    return frames.starts_with(char{wire::tag_of<Family, Frame>});
}

// An event's sends take about as many bytes as the event itself, and its digest half as many.
void prefetch_ends(const ShardState& shard, std::size_t event_bytes) {
    constexpr std::size_t most = 512;  // The processor's own prefetcher follows on from there.
    const std::size_t bytes = std::min(event_bytes, most);
    prefetch_bytes(shard.tallies.data(), shard.tallies.size() * sizeof(Tally));
    prefetch_bytes(shard.digests.end(), bytes / 2);
    prefetch_bytes(shard.outbox.end(), bytes + 1);
}

using Items = std::span<Worklist::Item>;

void ask_for_slots(Items items, const ProcessTable& processes) {
    for (const Worklist::Item& item : items) processes.prefetch_slot(item.hash);
}

void ask_for_homes(Items items, const ProcessTable& processes) {
    for (Worklist::Item& item : items) item.place = processes.guess_place(item.hash);
    for (const Worklist::Item& item : items) processes.prefetch_to_change(item.place);
}

void ask_for_records(Items items, const ProcessTable& processes) {
    for (const Worklist::Item& item : items) processes.prefetch(item.place);
}

void ask_for_states(Items items, const ProcessTable& processes) {
    for (const Worklist::Item& item : items) processes.prefetch_state(item.place);
}

}  // namespace

[[gnu::always_inline]] inline Worklist::Item& Worklist::add(Item::Kind kind, ByteView to, ByteView body) {
    if (count_ == items_.size()) [[unlikely]]
        items_.resize(2 * (count_ + batch));
    Item& item = items_[count_++];
    item.kind = kind;
    item.to = by_halves(to);
    item.body = by_halves(body);
    item.hash = hash64(to);
    return item;
}

// Whether all were messages.
[[gnu::always_inline]] inline bool Worklist::read_letters(ByteView letters) {
    bool are_messages = true;
    for (wire::Reader reader(letters); !reader.done();) {
        if (begins_with<letter::Any, letter::Message>(reader.rest())) [[likely]] {
            const letter::Message message = read_message(reader);
            if (reader.ok()) add(Item::Kind::message, message.to, message.message).from = by_halves(message.from);
            continue;
        }
        const ByteView rest = reader.rest();
        const ByteView frame = rest.substr(0, size_of_first_letter(rest));
        if (frame.empty()) break;
        add(Item::Kind::other_letter, addressee_of(frame), frame);
        reader.bytes(frame.size());
        are_messages = false;
    }
    return are_messages;
}

template <class NoteParcel>
[[gnu::always_inline]] inline void Worklist::read(wire::Reader& events, NoteParcel note_parcel) {
    constexpr std::size_t longest_stretch = 512;  // The list stays in the cache.
    count_ = 0;
    wire::Reader reader = events;
    for (bool goes_on = true; goes_on && count_ < longest_stretch;) {
        if (begins_with<event::Any, event::Message>(reader.rest())) {
            reader.bytes(1);
            const auto parcel = reader.get<event::Message>();
            if (!reader.ok()) break;
            note_parcel(parcel);
            goes_on = read_letters(Parcel::open(parcel.payload).letters);
        } else if (begins_with<event::Any, event::Request>(reader.rest())) {
            reader.bytes(1);
            const auto request = reader.get<event::Request>();
            if (!reader.ok()) break;
            goes_on = begins_with<request::Any, request::Input>(request.payload);
            const Item::Kind kind = goes_on ? Item::Kind::input : Item::Kind::other_request;
            Item& item = add(kind, addressee_of(request.payload), request.payload);
            item.origin = request.origin;
            item.request = request.id;
        } else {
            break;
        }
    }
    events = reader;
}

[[gnu::flatten]] std::span<Worklist::Item> Worklist::read_stretch(wire::Reader& events, ShardState& shard) {
    constexpr std::size_t most_kept = 65'536;
    if (items_.size() > most_kept) items_ = {};
    read(events, [&](const event::Message& parcel) { shard.taken.note(parcel.from, parcel.number); });
    return std::span(items_).first(count_);
}

// All at once, so that the stretch waits for the disk only once.
void Worklist::fetch_those_on_disk(const ProcessTable& processes) {
    for (const auto ask : {ask_for_slots, ask_for_homes, ask_for_records}) ask(items_from(0, count_), processes);
}

void Worklist::begin_fetching(const ShardState& shard, std::size_t event_bytes) {
    const ProcessTable& processes = shard.processes;
    if (processes.any_is_on_disk()) fetch_those_on_disk(processes);
    prefetch_ends(shard, event_bytes);
    ask_for_slots(items_from(0, 4 * batch), processes);
    ask_for_homes(items_from(0, 3 * batch), processes);
    ask_for_records(items_from(0, 2 * batch), processes);
    ask_for_states(items_from(0), processes);
}

void Worklist::fetch_for_batches(std::size_t first, const ProcessTable& processes) {
    for (const Item& item : items_from(first)) prefetch_short_vectors(processes.state_at(item.place));
    ask_for_states(items_from(first + batch), processes);
    if (processes.knows_receivers()) fetch_receivers_for_batches(first, processes);
    ask_for_records(items_from(first + 2 * batch), processes);
    ask_for_homes(items_from(first + 3 * batch), processes);
    ask_for_slots(items_from(first + 4 * batch), processes);
}

void Worklist::fetch_receivers_for_batches(std::size_t first, const ProcessTable& processes) {
    const auto receiver = [&](const Item& item) { return processes.likely_receiver_of(item.place); };
    for (const Item& item : items_from(first)) processes.prefetch(receiver(item));
    for (const Item& item : items_from(first + batch)) processes.prefetch_to_change(receiver(item));
    for (const Item& item : items_from(first + 2 * batch)) processes.prefetch_receiver_of(item.place);
    for (const Item& item : items_from(first)) processes.prefetch_state(receiver(item));
}

void Worklist::search_for_vectors(const char* state, const ProcessType& type) {
    states_seen_ = 0;
    const std::size_t size = std::min(type.code.size, ProcessTable::state_lines * cache_line);
    for (std::size_t at = 0; at + sizeof(std::vector<char>) <= size; at += sizeof(void*)) {
        if (!short_vector_at(state + at).empty()) type.vector_words |= 1U << (at / sizeof(void*));
    }
}

void Worklist::fetch_slots(const ShardState& shard, ByteView events) {
    wire::Reader reader(events);
    read(reader, [](const event::Message& /*parcel*/) {});
    ask_for_slots(items_from(0, count_), shard.processes);
    for (const Item& item : items_from(0, count_)) targets_.push_back({&shard.processes, item.hash});
    prefetch_bytes(shard.taken.end());
    prefetch_ends(shard, events.size());
}

void Worklist::fetch_from_disk(const ShardState& shard, ByteView events) {
    for (wire::Reader reader(events); !reader.done() && reader.ok();) {
        const std::size_t unread = reader.rest().size();
        read(reader, [](const event::Message& /*parcel*/) {});
        fetch_those_on_disk(shard.processes);
        if (reader.rest().size() == unread) wire::read_frame<event::Any>(reader, [](const auto& /*other*/) {});
    }
}

void Worklist::fetch_states() {
    for (Target& target : targets_) target.place = target.table->prefetch_home(target.hash);
    for (const Target& target : targets_) target.table->prefetch(target.place);
    for (const Target& target : targets_) target.table->prefetch_state(target.place);
    targets_.clear();
}

}  // namespace tandem::runtime
