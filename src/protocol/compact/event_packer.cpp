#include "protocol/compact/event_packer.hpp"

#include "protocol/compact/cuts.hpp"
#include "protocol/compact/lz4.hpp"
#include "protocol/entry.hpp"

namespace tandem::compact {
namespace {

constexpr unsigned entries_between_trials = 63;

ByteView compact_events(ByteView events, Buffer& scratch) {
    Writer& writer = Writer::of_this_thread();
    writer.begin(events);
    cut_events(writer, events);
    scratch.clear_after_burst();
    wire::put(scratch, events_mark);
    writer.finish(scratch);
    return is_worth_packing(scratch.size(), events.size()) ? scratch.view() : events;
}

}  // namespace

ByteView EventPacker::pack(ByteView events, Buffer& scratch) {
    if (events.size() < least_bytes_ || events.size() > Writer::most_bytes || is_read_by_lanes(events))
        return pack_events(events, scratch);
    const auto pack_by = [&](bool is_compact) {
        return is_compact ? compact_events(events, scratch) : pack_events(events, scratch);
    };
    if (until_trial_ != 0) {
        --until_trial_;
        return pack_by(prefers_compact_);
    }
    until_trial_ = entries_between_trials;
    // The likely winner goes last, so that its bytes are still there.
    const bool was_compact = prefers_compact_;
    const std::size_t by_other = pack_by(!was_compact).size();
    const ByteView usual = pack_by(was_compact);
    // LZ4 is five times quicker to read, so the compact form must save a quarter.
    prefers_compact_ = was_compact ? 4 * usual.size() <= 3 * by_other : 4 * by_other <= 3 * usual.size();
    return prefers_compact_ == was_compact ? usual : pack_by(prefers_compact_);
}

}  // namespace tandem::compact
