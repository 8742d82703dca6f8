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

}  // namespace

[[gnu::always_inline]] inline Worklist::Item& Worklist::add(Item::Kind kind, ByteView to, ByteView body) {
    if (count_ + slot_lead >= items_.size()) [[unlikely]]
        items_.resize(2 * (count_ + slot_lead));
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
            Item& item = add(Item::Kind::request, addressee_of(request.payload), request.payload);
            item.origin = request.origin;
            item.request = request.id;
            goes_on = begins_with<request::Any, request::Input>(request.payload);
        } else {
            break;
        }
    }
    events = reader;
}

[[gnu::flatten]] std::span<Worklist::Item> Worklist::read_stretch(wire::Reader& events, Taken& taken) {
    constexpr std::size_t most_kept = 65'536;
    if (items_.size() > most_kept) items_ = {};
    read(events, [&](const event::Message& parcel) { taken.note(parcel.from, parcel.number); });
    return std::span(items_).first(count_);
}

// All at once, so that the stretch waits for the disk only once.
void Worklist::fetch_those_at_rest(const ProcessTable& processes) {
    const std::span<const Item> items = std::span(items_).first(count_);
    for (const Item& item : items) processes.awake().prefetch_slot(item.hash);
    hashes_.clear();
    for (const Item& item : items) {
        if (!processes.awake().may_have(item.hash)) hashes_.push_back(item.hash);
    }
    processes.prefetch_all(hashes_);
}

void Worklist::begin_fetching(const ShardState& shard, std::size_t event_bytes) {
    const ProcessTable& processes = shard.processes;
    if (processes.any_rests()) fetch_those_at_rest(processes);
    const auto first = [&](std::size_t count) { return std::span(items_).first(std::min(count, count_)); };
    for (const Item& item : first(slot_lead)) processes.awake().prefetch_slot(item.hash);
    prefetch_ends(shard, event_bytes);
    for (Item& item : first(record_lead)) item.slot = processes.awake().prefetch_process(item.hash);
    for (const Item& item : first(state_lead)) prefetch_parts(processes.awake().in(item.slot));
    // Whatever lies beyond the end is fetched too, so make that something which is needed anyway.
    for (Item& beyond : std::span(items_).subspan(count_, slot_lead)) {
        beyond.hash = items_.front().hash;
        beyond.slot = items_.front().slot;
    }
}

// Takes any two words of the state that could be the ends of a short std::vector for that. A wrong guess does no harm.
void Worklist::prefetch_short_vectors(const ProcessTable& processes, std::size_t slot) {
    constexpr std::uintptr_t longest = 1024;
    constexpr std::uintptr_t lowest_address = std::uintptr_t{1} << 40U;
    warm_[slot % warm_.size()] = true;
    const Process* const process = processes.awake().in(slot);
    if (process == nullptr || process->instance.object() == nullptr) return;
    const auto* const state = static_cast<const char*>(process->instance.object());
    const std::size_t size = std::min(process->instance.type().code.size, state_lines * cache_line);
    for (std::size_t at = 0; at + sizeof(std::vector<char>) <= size; at += sizeof(void*)) {
        const auto begin = word_at<std::uintptr_t>(state + at);
        const std::uintptr_t bytes = word_at<std::uintptr_t>(state + at + sizeof(void*)) - begin;
        if (bytes - 1 < longest && begin >= lowest_address) prefetch_bytes(std::bit_cast<const void*>(begin), bytes);
    }
}

void Worklist::fetch_slots(const ShardState& shard, ByteView events) {
    wire::Reader reader(events);
    read(reader, [](const event::Message& /*parcel*/) {});
    for (const Item& item : std::span(items_).first(count_)) {
        shard.processes.awake().prefetch_slot(item.hash);
        targets_.push_back({&shard.processes, item.hash});
    }
    prefetch_bytes(shard.taken.end());
    prefetch_ends(shard, events.size());
}

void Worklist::fetch_from_disk(const ShardState& shard, ByteView events) {
    for (wire::Reader reader(events); !reader.done() && reader.ok();) {
        const std::size_t unread = reader.rest().size();
        read(reader, [](const event::Message& /*parcel*/) {});
        fetch_those_at_rest(shard.processes);
        if (reader.rest().size() == unread) wire::read_frame<event::Any>(reader, [](const auto& /*other*/) {});
    }
}

void Worklist::fetch_states() {
    for (Target& target : targets_) target.slot = target.table->awake().prefetch_process(target.hash);
    for (const Target& target : targets_) prefetch_parts(target.table->awake().in(target.slot));
    targets_.clear();
}

}  // namespace tandem::runtime
