#include "runtime/outside/positions.hpp"

#include <fmt/format.h>

#include "base/protocol_11.hpp"
#include "base/protocol_12.hpp"
#include "protocol/sender_limits.hpp"
#include "runtime/consume/branches.hpp"

namespace tandem::runtime {
namespace {

constexpr std::size_t most_positions = 10'000;

// They are kept in this order.
auto key_of_position(const ProducerPosition& position) {
    return std::pair(position.producer, position.reach);
}

auto place_of_position(auto& positions, const ProducerPosition& wanted) {
    return std::ranges::lower_bound(positions, key_of_position(wanted), {}, key_of_position);
}

std::uint64_t position_in(const std::vector<ProducerPosition>& positions, const ProducerPosition& wanted) {
    const auto found = place_of_position(positions, wanted);
    return found != positions.end() && key_of_position(*found) == key_of_position(wanted) ? found->through : 0;
}

wire::Fixed64 reader_of(const ProducerPosition& position) {
    return wire::Fixed64{static_cast<std::uint64_t>(position.producer) ^ position.reach};
}

bool is_doubted(const ShardState& shard, const ProducerPosition& position) {
    const auto& readers = shard.position_readers;
    return readers && !std::ranges::binary_search(*readers, reader_of(position));
}

void note_reading(ShardState& shard, const ProducerPosition& position) {
    if (!is_doubted(shard, position)) return;
    std::vector<wire::Fixed64>& readers = *shard.position_readers;
    if (readers.size() >= 4 * most_positions) readers.clear();  // Any name can be read.
    readers.insert(std::ranges::lower_bound(readers, reader_of(position)), reader_of(position));
}

// An owner is kept as one more position, so that backups, restores and deletions treat it as they do the others.
ProducerPosition entry_of_owner(ProducerId producer, std::uint64_t reach, OwnerId owner = {}) {
    return {producer, hash64("owner", reach), static_cast<std::uint64_t>(owner)};
}

void keep_higher(std::vector<ProducerPosition>& positions, const ProducerPosition& given) {
    const auto place = place_of_position(positions, given);
    if (place != positions.end() && key_of_position(*place) == key_of_position(given)) {
        place->through = std::max(place->through, given.through);
    } else {
        positions.insert(place, given);
    }
}

// Answers the request, and returns whether the position rose.
bool raise_position(Turn& turn, Subscriber client, const request::RaisePosition& raise, std::size_t most_entries) {
    std::vector<ProducerPosition>& positions = turn.shard.positions;
    const std::uint64_t before = position_in(positions, raise.to);
    if (before < raise.from || before >= raise.to.through || is_doubted(turn.shard, raise.to)) {
        turn.answer(client, answer::ProducersPosition{before});
        return false;
    }
    if (before != 0) {
        *place_of_position(positions, raise.to) = raise.to;
    } else if (positions.size() < most_entries) {
        positions.insert(place_of_position(positions, raise.to), raise.to);
        turn.shard.producer_names.add(raise.to.producer, raise.name);
    } else {
        turn.answer(client, answer::Refused{
                                fmt::format("a cluster keeps {} positions: delete some producers", most_positions)});
        return false;
    }
    turn.answer(client, answer::ProducersPosition{raise.to.through});
    return true;
}

}  // namespace

void doubt_positions(ShardState& shard) {
    if (shard.branches.empty()) shard.position_readers.emplace();
}

void serve_position(Turn& turn, Subscriber client, const request::RaisePosition& raise) {
    raise_position(turn, client, raise, most_positions);
}

void serve_position(Turn& turn, Subscriber client, const request::RaiseOwnPosition& own) {
    if (turn.shard.protocol < since::owned_producers) return turn.answer(client, answer::Busy{});
    const ProducerPosition owner = entry_of_owner(own.raise.to.producer, own.reach, own.owner);
    if (is_anothers_position(turn.shard, owner.producer, own.reach, own.owner))
        return turn.answer(client, answer::Refused{producer_has_other_owner});
    std::vector<ProducerPosition>& positions = turn.shard.positions;
    if (own.timeline != present_branch(turn.shard))
        return turn.answer(client, answer::ProducersPosition{position_in(positions, own.raise.to)});
    // Beside a position lie its owner and its furthest number.
    const std::size_t entries_for_a_position = turn.shard.protocol >= since::furthest_numbers ? 3 : 2;
    if (raise_position(turn, client, own.raise, entries_for_a_position * most_positions) &&
        position_in(positions, owner) == 0)
        positions.insert(place_of_position(positions, owner), owner);
}

bool is_anothers_position(const ShardState& shard, ProducerId producer, std::uint64_t reach, OwnerId sender) {
    const std::uint64_t owner = position_in(shard.positions, entry_of_owner(producer, reach));
    return owner != 0 && owner != static_cast<std::uint64_t>(sender);
}

void serve_position(Turn& turn, Subscriber client, const request::ReadPosition& read) {
    note_reading(turn.shard, {read.producer, read.reach});
    turn.answer(client, answer::ProducersPosition{position_of(turn.shard, read.producer, read.reach)});
}

void forget_positions(ShardState& shard, ProducerId producer) {
    std::erase_if(shard.positions, [&](const auto& each) { return each.producer == producer; });
}

void restore_positions(ShardState& shard, const item::Positions& saved) {
    if (!std::exchange(shard.has_restored_positions, true)) shard.positions = saved.positions;
    for (ProducerPosition& each : shard.positions) {
        if (!is_reach_of_furthest(each.reach))
            each.through = std::min(each.through, position_in(saved.positions, each));
    }
    std::erase_if(shard.positions, [](const ProducerPosition& each) { return each.through == 0; });
    for (const ProducerPosition& each : saved.positions) {
        if (is_reach_of_furthest(each.reach)) keep_higher(shard.positions, each);
    }
}

void note_furthest_number(ShardState& shard, ProducerId producer, std::uint64_t reach, std::uint64_t number) {
    if (shard.protocol >= since::furthest_numbers)
        keep_higher(shard.positions, {producer, reach_of_furthest(reach), number});
}

std::uint64_t position_of(const ShardState& shard, ProducerId producer, std::uint64_t reach) {
    return position_in(shard.positions, {producer, reach});
}

}  // namespace tandem::runtime
