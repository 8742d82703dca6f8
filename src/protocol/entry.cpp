#include "protocol/entry.hpp"

#include "protocol/compact/event_packer.hpp"
#include "protocol/compact/lz4.hpp"
#include "protocol/compact/reader.hpp"
#include "protocol/transcript.hpp"

namespace tandem {
namespace {

constexpr char packed_mark = 0x7F;  // No event has this tag. The plain length and an LZ4 block follow.
constexpr std::size_t fewest_packed_bytes = 512;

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

bool compact::is_read_by_lanes(ByteView events) {
    return begins_with<event::Park, event::SplitInPlace>(events);
}

ByteView pack_events(ByteView events, Buffer& scratch) {
    if (events.size() < fewest_packed_bytes || compact::is_read_by_lanes(events)) return events;
    scratch.clear_after_burst();
    wire::put(scratch, packed_mark, events.size());
    return compact::put_lz4(events, scratch) ? scratch.view() : events;
}

std::optional<ByteView> unpack_events(ByteView events, Buffer& scratch) {
    take_preface(events);
    if (events.starts_with(compact::events_mark)) return compact::read(events.substr(1), scratch);
    if (!events.starts_with(packed_mark)) return events;
    wire::Reader reader(events.substr(1));
    const std::uint64_t length = reader.varint();
    if (!compact::may_hold(reader.rest(), length)) return std::nullopt;
    scratch.clear_after_burst();
    if (!compact::open_lz4(reader.rest(), scratch.reserve(length), length)) return std::nullopt;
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
