#include "runtime/execute/producer_expiry.hpp"

#include "protocol/expiring_producer.hpp"

namespace tandem::runtime {
namespace {

bool had_expired_by(WallTime time, const ShardState& shard, ProducerId producer, std::string_view name) {
    return name.empty() ? shard.producer_names.has_expired(producer, time) : expiry_of_producer(name) <= time;
}

}  // namespace

bool has_expired(const ShardState& shard, ProducerId producer, std::string_view name) {
    return shard.protocol >= protocol_of_0_6 && had_expired_by(shard.now, shard, producer, name);
}

answer::Expired answer_to_expired(const ShardState& shard, ProducerId producer, std::string_view name) {
    return {shard.now, had_expired_by(shard.later.since_9.producer_expiry.forgotten_by, shard, producer, name)};
}

void forget_expired_producers(ShardState& shard) {
    if (shard.protocol < protocol_of_0_6 || shard.hold) return;
    auto& [round, forgotten_by] = shard.later.since_9.producer_expiry;
    ProducerNames& names = shard.producer_names;
    if (round && round->due <= shard.served()) {
        const WallTime by = round->expired_by;
        shard.processes.forget_producers([&](ProducerId producer) { return names.has_expired(producer, by); });
        names.forget_expired(by);
        forgotten_by = std::max(forgotten_by, by);
        round.reset();
    }
    if (!round && names.earliest_expiry() <= shard.now) round = {shard.now, shard.served() + expired_producer_grace};
    shard.has_expiring |= round.has_value();
}

}  // namespace tandem::runtime
