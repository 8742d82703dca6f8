#include "runtime/execute/producer_expiry.hpp"

#include "protocol/expiring_producer.hpp"

namespace tandem::runtime {
namespace {

bool had_expired_by(WallTime time, const ShardState& shard, ProducerId producer, std::string_view name) {
    return name.empty() ? shard.producer_names.has_expired(producer, time) : expiry_of_producer(name) <= time;
}

}  // namespace

bool has_expired(const ShardState& shard, ProducerId producer, std::string_view name) {
    return had_expired_by(shard.now, shard, producer, name);
}

answer::Expired answer_to_expired(const ShardState& shard, ProducerId producer, std::string_view name) {
    return {shard.now, had_expired_by(shard.producer_expiry.forgotten_by, shard, producer, name)};
}

void begin_forgetting_producers(ShardState& shard) {
    if (shard.hold) return;
    auto& [round, forgotten_by] = shard.producer_expiry;
    if (!round || round->due > shard.served()) return;
    round->is_under_way = true;
    forgotten_by = std::max(forgotten_by, round->expired_by);
}

bool may_have_expired_producers(const ShardState& shard, std::size_t place) {
    const std::optional<ProducerExpiry::Round>& round = shard.producer_expiry.next_round;
    return round && round->is_under_way && shard.processes.may_have_producer(place, [&](ProducerId producer) {
        return shard.producer_names.has_expired(producer, round->expired_by);
    });
}

bool forget_expired_producers(ShardState& shard, std::size_t place) {
    const std::optional<ProducerExpiry::Round>& round = shard.producer_expiry.next_round;
    if (!round || !may_have_expired_producers(shard, place)) return true;
    std::vector<ProducerId> expired;
    shard.processes.peek(place, [&](const Process& process) {
        process.producers.for_each([&](ProducerId producer, std::size_t /*bytes*/) {
            if (shard.producer_names.has_expired(producer, round->expired_by)) expired.push_back(producer);
        });
    });
    if (expired.empty()) return true;
    const std::size_t count = shard.processes.size();
    Process& process = shard.processes.at(place);
    process.producers.forget_all(expired);
    shard.processes.tidy(process);
    return shard.processes.size() == count;
}

void end_forgetting_producers(ShardState& shard) {
    if (shard.hold) return;
    std::optional<ProducerExpiry::Round>& round = shard.producer_expiry.next_round;
    ProducerNames& names = shard.producer_names;
    if (round && round->is_under_way) {
        names.forget_expired(round->expired_by);
        round.reset();
    }
    if (!round && names.earliest_expiry() <= shard.now) round = {shard.now, shard.served() + expired_producer_grace};
    shard.has_expiring |= round.has_value();
}

}  // namespace tandem::runtime
