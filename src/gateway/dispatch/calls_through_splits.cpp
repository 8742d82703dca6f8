// How a gateway's pending calls follow the cluster's splits.
#include "base/rare.hpp"
#include "gateway/dispatch/calls.hpp"

namespace tandem {

// A lane may hear of a child's primary before its gateway has the map.
void Calls::set_primary(ShardId shard, BoxId box) {
    if (shard >= shards_.size()) shards_.resize(shard + 1);
    Queue& queue = shards_[shard];
    if (box >= bytes_on_link_.size()) bytes_on_link_.resize(box + 1);
    if (queue.primary) bytes_on_link_[*queue.primary] -= queue.bytes_on_link();
    bytes_on_link_[box] += queue.bytes_on_link();
    queue.primary = box;
    for (ShardCredit& credit : queue.credits) credit.forget_grant();
}

void Calls::set_map(MapPtr map) {
    map_ = std::move(map);
    guard_.on_map(*map_);
    if (map_->splits.size() <= layout_.splits().size()) return;
    const Layout before = std::exchange(layout_, map_->layout());
    shards_.resize(std::max<std::size_t>(shards_.size(), layout_.size()));
    std::vector<Slot> failed;
    for (ShardId shard = 0; shard < before.size(); ++shard) {
        if (layout_.edition_of(shard) == before.edition_of(shard)) continue;
        if (const auto line = std::exchange(shards_[shard].line, nullptr)) line->lift_limits();  // Its range has ended.
        for (Slot slot = shards_[shard].oldest; slot != no_slot;) {
            const Slot pending = std::exchange(slot, slots_[slot].in_shard.later);
            if (!follows_split(pending)) failed.push_back(pending);
        }
    }
    std::vector<std::pair<std::shared_ptr<Caller>, std::uint64_t>> callers;
    for (const Slot slot : failed) {
        const std::uint64_t tag = slots_[slot].tag;
        callers.emplace_back(release(slot), tag);
    }
    for (ShardId shard = 0; shard < layout_.size(); ++shard) {
        if (layout_.edition_of(shard) != before.edition_of(shard)) resend_all(shard);
    }
    for (const auto& [caller, tag] : callers) caller->on_failure(tag, Failure::split);
}

// False if its answer would cover less than its caller asked for.
bool Calls::follows_split(Slot slot) {
    Call& call = slots_[slot];
    std::optional<ShardId> owner;
    wire::Reader payload(ByteView(call.payload.data(), call.payload.size()));
    wire::read_frame<request::Any>(payload, [&]<class Request>(const Request& request) {
        if constexpr (std::is_same_v<Request, request::ReadCut>) owner = call.shard;  // A parent keeps its whole part.
        if (const auto process = process_in(request)) owner = shard_of(*process);
    });
    if (!owner || owner == call.shard) return owner.has_value();
    TANDEM_RARE("dispatch: a call follows its process to a child");
    leave_queue(call);
    call.shard = *owner;
    join_queue(slot);
    return true;
}

}  // namespace tandem
