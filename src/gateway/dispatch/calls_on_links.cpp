// How a gateway keeps its inputs within what a link can hold. The others wait here, where they are counted.
#include "gateway/dispatch/calls.hpp"

namespace tandem {

bool Calls::has_room_on_link(const Queue& queue, const Call& call) {
    if (call.series == 0 || call.is_on_link || !queue.primary) return true;
    // So much is always let through, so that uploads to a box's other shards, or stopped ones, hold up no small input.
    const std::size_t own_bytes = limits_.link_bytes / 256;
    if (queue.bytes_on_link + call.payload.size() <= own_bytes) return true;
    return 2 * queue.bytes_on_link < limits_.link_bytes && bytes_on_link_[*queue.primary] < limits_.link_bytes;
}

void Calls::set_on_link(Call& call, bool is_on_link) {
    Queue& queue = shards_[call.shard];
    if (!queue.primary || std::exchange(call.is_on_link, is_on_link) == is_on_link) return;
    for (std::size_t* const bytes : {&queue.bytes_on_link, &bytes_on_link_[*queue.primary]}) {
        *bytes = is_on_link ? *bytes + call.payload.size() : *bytes - call.payload.size();
    }
}

void Calls::await_link(Slot slot) {
    slots_[slot].awaits_link = shards_[slots_[slot].shard].awaits_link = true;
    defer_from(slot);
}

}  // namespace tandem
