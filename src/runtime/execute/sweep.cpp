#include "runtime/execute/sweep.hpp"

#include "runtime/all/broadcast_mail.hpp"
#include "runtime/deploy/walk.hpp"
#include "runtime/execute/producer_expiry.hpp"
#include "runtime/execute/replies.hpp"
#include "runtime/execute/watches.hpp"
#include "runtime/flow/planner.hpp"
#include "runtime/flow/pressure.hpp"

namespace tandem::runtime {
namespace {

// The latest records of a process that has ended go by their age alone, unless its type asks for more than is usual.
void expire_ended_output(ShardState& shard, const Process& ended, const Retention& retention) {
    if (retention.records > limits::output_records) return;
    if (ended.output->log.has_records_since(shard.served() - retention.age)) {
        shard.has_expiring = true;
        return;
    }
    Process& process = shard.processes.at(ended.place);
    OutputLog& log = process.output->log;
    if (!process.output->subscribers.empty() || log.latest() > LastRecords::highest) {
        log.drop_records();
    } else {
        shard.last_records.add(process.name(), log.runs());
        process.output.reset();
        shard.has_expiring = true;  // The next sweep deals with whatever is left.
        shard.processes.tidy(process);
    }
}

// The log of a process that has ended goes by the age of its last line.
void expire_ended_log(ShardState& shard, const Process& ended) {
    shard.has_expiring = true;  // The next sweep deals with whatever is left.
    if (shard.now - ended.ties->log.lines.back().time <= limits::output_age) return;
    Process& process = shard.processes.at(ended.place);
    process.ties->log = {};
    shard.processes.tidy(process);
}

// Only a running process has these, so its record stays.
void expire_ties(ShardState& shard, Process& process) {
    shard.has_expiring = true;
    expire_claims(shard, process);
    expire_told_of(*process.ties);
    expire_waiters(*process.ties, shard.now);
    if (process.instance) shard.processes.tidy(process);
}

// It asks for a process to change only if it must, or every sweep would put all of them into the next snapshot.
void expire(ShardState& shard, const Process& process) {
    if (process.producers.next_expiry() <= shard.served())
        shard.processes.at(process.place).producers.expire_replies(shard.served());
    shard.has_expiring |= process.producers.has_replies();
    if (process.ties &&
        !(process.ties->claims.empty() && process.ties->told_of.empty() && process.ties->waiters.empty())) {
        expire_ties(shard, shard.processes.at(process.place));
    }
    if (process.has_log() && !process.is_alive()) return expire_ended_log(shard, process);
    if (!process.output) return;
    const Retention retention = shard.retention_of(process.name());
    if (process.output->log.has_expired(shard.served(), retention)) {
        shard.processes.at(process.place).output->log.trim(shard.served(), retention);
    }
    shard.has_expiring |= process.output->log.has_expiring(retention);
    if (!process.is_alive()) expire_ended_output(shard, process, retention);
}

// Of a process at rest. Its mark went by the retention of the module that ran then.
bool may_have_expired(const ShardState& shard, std::size_t place) {
    return shard.processes.sweep_mark_at(place).is_due(shard.served()) ||
           shard.processes.habit_at(place).program != shard.program;
}

void sweep_process(Turn& turn, std::size_t place) {
    ShardState& shard = turn.shard;
    ProcessTable& processes = shard.processes;
    if (!forget_expired_producers(shard, place)) return;
    if (processes.is_settled(place)) return;
    if (processes.rests(place) && !may_have_expired(shard, place)) {
        shard.has_expiring |= !processes.sweep_mark_at(place).is_never();
        return;
    }
    const Process& process = processes.at_to_read(place);
    if (process.has_holds()) {
        shard.has_expiring = true;
        query_holds(turn, processes.at(place));
    }
    expire(shard, process);
}

void begin_sweep(Turn& turn) {
    ShardState& shard = turn.shard;
    shard.next_sweep = shard.now + limits::sweep_interval;
    if (!is_sweeping(shard)) shard.has_expiring = false;
    shard.keys.expire(shard.served());
    shard.displaced_inputs.expire(shard.served());
    shard.subscriptions.expire(shard.now, shard.processes);
    shard.endings.expire();
    shard.feeding.halve();
    shard.processes.forget_idle_index();
    expire_consumers(shard);
    forget_finished_backlogs(shard);
    if (is_sweeping(shard)) return;
    begin_forgetting_producers(shard);
    shard.sweep_walk = begin_walk(turn);
}

// So that a sweep takes two thirds of its interval, whatever the shard's size.
std::int64_t visits_after(const ShardState& shard, Duration silence, bool is_first) {
    constexpr std::int64_t most = 4096;
    constexpr Duration whole = 2 * limits::sweep_interval / 3;
    const auto all = static_cast<std::int64_t>(shard.processes.size());
    return is_first ? most : std::min(most, 1 + all * std::clamp(silence, Duration{}, whole) / whole);
}

}  // namespace

void sweep(Turn& turn, Duration silence) {
    ShardState& shard = turn.shard;
    const std::size_t ended_before = shard.last_records.size();
    const bool begins = shard.now >= shard.next_sweep;
    if (begins) begin_sweep(turn);
    const auto reads = [&](std::size_t place) {
        return may_have_expired(shard, place) || may_have_expired_producers(shard, place);
    };
    const auto visit = [&](std::size_t place) {
        sweep_process(turn, place);
        return 0;
    };
    if (walk_on(turn, shard.sweep_walk, visits_after(shard, silence, begins) * work::look, visit, reads)) {
        end_forgetting_producers(shard);
        shard.last_records.merge();
    }
    turn.killed |= shard.last_records.size() != ended_before;  // The census has changed.
    turn.workspace.has_freed_much |= shard.last_records.size() > ended_before + limits::kib;
    if (begins) turn.workspace.held_state.drop_if_abandoned(shard.now);
}

}  // namespace tandem::runtime
