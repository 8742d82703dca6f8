#include "runtime/execute/format_2.hpp"

#include <algorithm>

#include "runtime/execute/delivery.hpp"
#include "runtime/execute/letters.hpp"
#include "runtime/execute/run.hpp"
#include "runtime/flow/pressure.hpp"

namespace tandem::runtime::format_2 {
namespace {

bool has_leftover_work(const ShardState& shard) {
    return !shard.local.letters.empty() || !shard.draining.empty();
}

bool awaits_slice(const Ties& ties) {
    return ties.has_used_slice() && !ties.mail.empty() && !ties.parked;
}

void charge(Turn& turn, ByteView letters, Debt each) {
    DebtChanges changes;
    charge_authors(changes, letters, each);
    apply_debts(turn, changes);
}

void discharge_first_letter(Turn& turn) {
    LocalLetters& local = turn.shard.local;
    wire::Reader reader(local.letters.view());
    read_author(reader);
    const std::size_t size = local.letters.size() - reader.rest().size();
    local.charged -= size;
    charge(turn, local.letters.view().substr(0, size), {-1, 0});
}

Process& take_draining(ShardState& shard) {
    Process& process = *shard.processes.find(shard.draining.front()->name);
    shard.draining.pop_front();
    process.ties->draining = false;
    return process;
}

void work_off_mail(Turn& turn) {
    Process& process = take_draining(turn.shard);
    if (!process.is_parked() && !process.ties->mail.empty()) {
        handle_first_mail(turn, process);
    } else {
        reconsider(turn, process);
    }
    turn.shard.processes.tidy(process);
}

void do_leftover_work(Turn& turn) {
    for (; turn.budget > 0 && has_leftover_work(turn.shard); --turn.budget) {
        if (turn.shard.local.charged != 0) discharge_first_letter(turn);
        if (!turn.shard.local.letters.empty()) receive_local_letter(turn);
        if (!turn.shard.draining.empty()) work_off_mail(turn);
    }
}

// Strictly in the order of their keys, also those that are set meanwhile.
void fire_timers(Turn& turn) {
    ShardState& shard = turn.shard;
    std::set<std::pair<std::optional<TimerKey>, std::string>> due;
    while (turn.budget > 0) {
        for (const Process* const process : shard.timers.take_due(TimerKey::last_at(shard.now)))
            due.emplace(process->timers->earliest(), process->name);
        if (due.empty()) return;
        Process& process = *shard.processes.find(due.extract(due.begin()).value().second);
        if (!process.has_timer_to_fire(shard.now)) continue;  // `reconsider` queues it again.
        --turn.budget;
        fire_earliest_timer(turn, process);
        shard.processes.tidy(process);
    }
    for (const auto& [key, name] : due) shard.timers.enqueue(*shard.processes.find_to_read(name));
}

void begin_slices(Turn& turn) {
    if (turn.shard.now < turn.shard.next_slices) return;
    turn.shard.next_slices = turn.shard.now + limits::slice_period;
    for (const std::string& name : std::exchange(turn.shard.awaiting_tick, {})) {
        Process* const process = turn.shard.processes.find(name);
        if (process == nullptr || !process->ties || !awaits_slice(*process->ties)) continue;
        process->ties->slice_used = 0;
        reconsider(turn, *process);
    }
}

}  // namespace

void begin_entry(Turn& turn) {
    ShardState& shard = turn.shard;
    if (shard.awaiting_tick.empty()) shard.next_slices = std::max(shard.next_slices, shard.now);
    if (shard.now - shard.next_slices >= limits::slice_period) begin_slices(turn);
}

// Letters that outlast their entry count towards their authors' debts.
void end_entry(Turn& turn) {
    LocalLetters& local = turn.shard.local;
    charge(turn, local.letters.view().substr(std::exchange(local.charged, local.letters.size())), {1, 0});
}

void follow_up(Turn& turn) {
    turn.budget += limits::steps_per_event;
    do_leftover_work(turn);
}

void tick(Turn& turn) {
    begin_slices(turn);
    turn.budget = limits::steps_per_tick;
    fire_timers(turn);
    turn.budget = limits::steps_per_tick;
    do_leftover_work(turn);
}

void schedule(ShardState& shard, Process& process) {
    Ties& ties = *process.ties;
    if (awaits_slice(ties)) {
        shard.awaiting_tick.insert(process.name);
    } else if (ties.has_backlog() && !ties.draining) {
        ties.draining = true;
        shard.draining.push_back(&process);
    }
}

void leave(Turn& turn) {
    ShardState& shard = turn.shard;
    shard.in_format_2 = false;
    const LocalLetters local = std::exchange(shard.local, {});
    wire::for_each_frame<letter::Any>(local.letters.view(),
                                      wire::Overloaded{[&](const letter::Pressure& pressure) { turn.post(pressure); },
                                                       [&](const auto& letter) {
                                                           Process& author = shard.processes.find_or_add(letter.from);
                                                           keep_unsent(turn, author, letter);
                                                           reconsider(turn, author);
                                                       }});
    charge(turn, local.letters.view().substr(0, local.charged), {-1, 0});
    while (!shard.draining.empty()) {
        Process& process = take_draining(shard);
        reconsider(turn, process);
        shard.processes.tidy(process);
    }
    // Or a new timer could get the id of one that is spent, here or in another process.
    for (std::size_t place = 0; place < shard.processes.size(); ++place) {
        const Process* const process = shard.processes.awake_at(place);
        if (process == nullptr || !process->timers) continue;
        shard.processes.at(place).timers->skip_ids_to(shard.last_timer + short_id(hash64(process->name)));
    }
}

}  // namespace tandem::runtime::format_2
