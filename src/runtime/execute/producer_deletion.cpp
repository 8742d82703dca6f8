#include "runtime/execute/producer_deletion.hpp"

#include "runtime/deploy/walk.hpp"

namespace tandem::runtime {
namespace {

// The producer's numbers start again, so what its old inputs still answer must not reach the new ones.
void disown_mail(Turn& turn, Process& process, ProducerId producer) {
    if (!process.ties || process.ties->inputs_in_mail == 0) return;
    Spool<Event>& mail = process.ties->mail;
    std::exchange(mail, {}).for_each([&](Event event) {
        if (event.seq != 0 && event.producer == producer) {
            process.ties->waiting_inputs.remove(event.input_id());
            event.producer = {};
        }
        mail.push_back(turn.workspace.spill, event);
    });
}

// True once no process knows the producer.
bool delete_slice(Turn& turn, ProducerDeletion& deletion) {
    constexpr std::int64_t visits = 2048;
    const ProducerId producer = deletion.producer;
    ProcessTable& processes = turn.shard.processes;
    const auto may_know_it = [&](std::size_t place) {
        return processes.may_have_producer(place, [&](ProducerId known) { return known == producer; });
    };
    const auto forget = [&](std::size_t place) {
        if (!may_know_it(place)) return 0;
        const bool rested = processes.rests(place);
        if (processes.at_to_read(place).producers.numbering(producer).seq != 0) {
            disown_mail(turn, processes.at(place), producer);
            processes.at(place).producers.forget(producer);
            processes.tidy(processes.at(place));
        }
        if (rested) turn.shard.residency.rest_if_idle(place, turn.workspace.records);
        return 0;
    };
    return walk_on(turn, deletion.walk, visits * work::look, forget, may_know_it);
}

}  // namespace

void delete_producer(Turn& turn, ProducerId producer) {
    ShardState& shard = turn.shard;
    ProducerDeletion deletion{producer, begin_walk(turn)};
    if (!is_being_deleted(shard, producer) && !delete_slice(turn, deletion)) shard.deletions.push_back(deletion);
    // A held shard runs no Ticks, and a backup holds no deletion.
    if (shard.hold || Cuts::awaits_backup_cut(shard)) finish_deleting_producers(turn);
    shard.producer_names.forget(producer);
    shard.blanks.forget(producer);
}

void go_on_deleting_producers(Turn& turn) {
    std::vector<ProducerDeletion>& deletions = turn.shard.deletions;
    for (auto deletion = deletions.begin(); deletion != deletions.end();)
        deletion = delete_slice(turn, *deletion) ? deletions.erase(deletion) : std::next(deletion);
}

void finish_deleting_producers(Turn& turn) {
    while (turn.shard.is_deleting_producers()) go_on_deleting_producers(turn);
}

}  // namespace tandem::runtime
