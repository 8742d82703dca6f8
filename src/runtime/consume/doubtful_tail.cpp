#include "runtime/consume/doubtful_tail.hpp"

#include "protocol/plain_ids.hpp"
#include "runtime/consume/branches.hpp"
#include "runtime/consume/parts.hpp"
#include "runtime/execute/turn.hpp"

namespace tandem::runtime {
namespace {

void for_each_read_consumer(ShardState& shard, const auto& use) {
    if (!shard.consumers) return;
    for (auto& [name, consumer] : shard.consumers->by_name) {
        if (!consumer.is_hidden()) use(consumer);
    }
}

// A reader is given nothing before every shard of its stream has committed all that precedes it.
StreamPosition furthest_delivered(const Turn& turn, const Consumer& consumer) {
    StreamPosition furthest = consumer.life.acknowledged;
    for (const ConsumerLife::Stream& stream : consumer.life.streams) furthest = std::max(furthest, stream.delivered);
    const std::vector<AcknowledgedParts>& all = turn.shard.acknowledged_parts;
    const auto parts = std::ranges::find(all, consumer.spec.name, &AcknowledgedParts::consumer);
    if (parts == all.end() || turn.shard.id >= turn.layout().size()) return furthest;
    return std::max(furthest, furthest_acknowledged_in(*parts, turn.layout().range_of(turn.shard.id)));
}

void give_new_plain_id(const ShardState& shard, KeptRecord& record) {
    record.id_offset = shard.id_offset;
    record.is_perhaps_repeated = true;
}

void move_kept_records(Turn& turn, Consumer& consumer, Stamp committed, Stamp beyond) {
    const StreamPosition after = std::max(StreamPosition::last_at(committed), furthest_delivered(turn, consumer));
    consumer.latest = beyond;
    consumer.backlog.rewrite_after(block_site(turn), after, [&](KeptRecord& record) {
        record.stamp = wire::Fixed64{++consumer.latest};
        give_new_plain_id(turn.shard, record);
    });
}

void move_outputs(ShardState& shard) {
    const Era committed_era = era_like(shard.era, shard.committed.time);
    std::vector<std::pair<std::string, RecordNumber>> doubted;
    shard.processes.peek_at_each([&](const Process& process) {
        if (!process.output) return;
        if (const auto first = process.output->log.first_written_since(shard.committed.served, committed_era))
            doubted.emplace_back(process.name(), *first);
    });
    for (const auto& [name, first] : doubted) {
        Process& process = *shard.processes.find(name);
        process.output->log.move_into(shard.era, shard.id_offset, first);
        shard.processes.tidy(process);
    }
}

}  // namespace

void note_committed(ShardState& shard, WallTime before, CommittedMoment last_entry) {
    // The served clock never runs faster than the other, and it stands still in an outage.
    const WallTime served = last_entry.served - std::max(last_entry.time - before, Duration{-1});
    shard.committed = {std::max(shard.committed.time, before), std::max(shard.committed.served, served)};
}

void move_doubtful_tail(Turn& turn) {
    ShardState& shard = turn.shard;
    const WallTime last_committed = std::max(shard.committed.time - Duration{1}, WallTime{});
    shard.moved_beyond = highest_stamp(shard, shard.now);
    for_each_read_consumer(shard, [&](Consumer& consumer) {
        move_kept_records(turn, consumer, stamp_at(consumer, last_committed), shard.moved_beyond);
    });
    move_outputs(shard);
    for (LoggedBranch& left : shard.branches) {
        if (left.state == LoggedBranch::State::own && left.ended != WallTime::max())
            left.shared_through = std::min(left.shared_through, stamp_like(left.shared_through, last_committed));
    }
}

void keep_moved_tail_beyond(Turn& turn, Consumer& consumer, Stamp latest) {
    // The shard has served nobody since it was set back, so the moved records are its last ones.
    const Stamp moved_beyond = turn.shard.moved_beyond;
    if (moved_beyond != 0 && latest > consumer.latest && !consumer.is_hidden())
        move_kept_records(turn, consumer, moved_beyond, latest);
}

void raise_stamps(Turn& turn, Stamp latest) {
    ShardState& shard = turn.shard;
    shard.era = with_restores(shard.era, latest / stamps_per_restore, shard.now);
    if (!shard.consumers) return;
    for (auto& [name, consumer] : shard.consumers->by_name) {
        if (consumer.is_call_queue()) continue;  // Its stamps never leave the shard.
        keep_moved_tail_beyond(turn, consumer, latest);
        consumer.latest = std::max(consumer.latest, latest);
    }
}

void jump_plain_ids(Turn& turn, IdOffset id) {
    ShardState& shard = turn.shard;
    shard.id_offset = id_offset_after(std::max(shard.id_offset, id), shard.now);
    // A gateway that is told of records which it lacks subscribes again, and so learns of the offset.
    for (const Subscriber& subscriber : shard.subscriptions.expire(WallTime::max(), shard.processes))
        turn.answer(subscriber, answer::Reminder{std::numeric_limits<RecordNumber>::max()});
}

void keep_plain_ids_above(Turn& turn, IdOffset id) {
    ShardState& shard = turn.shard;
    if (shard.id_offset >= id) return;
    shard.era = era_after(shard.era, shard.now);  // An output takes up an offset only with an era.
    jump_plain_ids(turn, id);
    if (shard.hold) return;  // What a backup has brought was part of the other history too.
    for_each_read_consumer(shard, [&](Consumer& consumer) {
        consumer.backlog.rewrite_after(block_site(turn), consumer.life.acknowledged,
                                       [&](KeptRecord& record) { give_new_plain_id(shard, record); });
    });
}

}  // namespace tandem::runtime
