#include "runtime/old_rules.hpp"

#include "runtime/snapshot/snapshot.hpp"

namespace tandem::runtime {
namespace {

// Each primary names the cluster's protocol right after its Begin. Zero if anything else is there, and empty if
// nothing.
std::optional<Protocol> first_protocol_in(const Entry& entry) {
    Buffer scratch;
    wire::Reader events(unpack_events(entry.events, scratch).value_or(ByteView{}));
    std::uint64_t tag = events.varint();
    if (tag == wire::tag_of<event::Any, event::Begin>) {
        std::ignore = events.get<event::Begin>();
        if (events.done()) return std::nullopt;
        tag = events.varint();
    }
    return tag == wire::tag_of<event::Any, event::UseProtocol> ? events.get<event::UseProtocol>().protocol : 0;
}

}  // namespace

bool needs_older_rules(ByteView snapshot, std::uint32_t first_shard_count) {
    const auto workspace = std::make_unique<Workspace>(NodeOptions{.shard_count = first_shard_count});
    try {
        examine_snapshot(snapshot, *workspace);
    } catch (const OlderRulesNeeded&) {
        return true;
    }
    return false;
}

bool needs_older_rules(const Entry& first) {
    return first_protocol_in(first).value_or(0) < oldest_protocol;
}

void require_protocol_first(const Entry& entry) {
    if (first_protocol_in(entry).value_or(oldest_protocol) < oldest_protocol) throw OlderRulesNeeded();
}

}  // namespace tandem::runtime
