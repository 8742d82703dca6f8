#include "protocol/entry.hpp"

#include <lz4.h>

#include "protocol/transcript.hpp"

namespace tandem {
namespace {

constexpr char packed_mark = 0x7F;  // No event has this tag. The plain length and an LZ4 block follow.
constexpr std::size_t fewest_packed_bytes = 512;
constexpr std::size_t best_ratio = 256;  // Of LZ4.

template <class... Events>
bool begins_with(ByteView events) {
    return (events.starts_with(static_cast<char>(wire::tag_of<event::Any, Events>)) || ...);
}

template <class Event>
std::optional<Event> only_event_in(const Entry& entry) {
    ByteView events = entry.events;
    take_preface(events);
    return begins_with<Event>(events) ? wire::decode<Event>(events.substr(1)) : std::nullopt;
}

}  // namespace

ByteView pack_events(ByteView events, Buffer& scratch) {
    if (events.size() < fewest_packed_bytes || events.size() > LZ4_MAX_INPUT_SIZE) return events;
    if (begins_with<event::Park, event::SplitInPlace>(events)) return events;
    scratch.clear_after_burst();
    wire::put(scratch, packed_mark, events.size());
    const std::size_t room = events.size() - events.size() / 8;
    const int size = LZ4_compress_default(events.data(), scratch.reserve(room), static_cast<int>(events.size()),
                                          static_cast<int>(room));
    scratch.grow(static_cast<std::size_t>(size));
    return size == 0 ? events : scratch.view();
}

std::optional<ByteView> unpack_events(ByteView events, Buffer& scratch) {
    take_preface(events);
    if (!events.starts_with(packed_mark)) return events;
    wire::Reader reader(events.substr(1));
    const std::uint64_t length = reader.varint();
    const ByteView block = reader.rest();
    if (length > std::min<std::size_t>(best_ratio * block.size(), LZ4_MAX_INPUT_SIZE)) return std::nullopt;
    scratch.clear_after_burst();
    const int size = LZ4_decompress_safe(block.data(), scratch.reserve(length), static_cast<int>(block.size()),
                                         static_cast<int>(length));
    if (std::cmp_not_equal(size, length)) return std::nullopt;
    scratch.grow(length);
    return scratch.view();
}

std::optional<event::Park> park_in(const Entry& entry) {
    return only_event_in<event::Park>(entry);
}

std::optional<event::SplitInPlace> split_in(const Entry& entry) {
    return only_event_in<event::SplitInPlace>(entry);
}

std::optional<event::Inherit> inherit_in(const Entry& entry) {
    return only_event_in<event::Inherit>(entry);
}

}  // namespace tandem
