#include "runtime/execute/letters.hpp"

#include "runtime/all/broadcasts.hpp"
#include "runtime/execute/routine.hpp"
#include "runtime/execute/watches.hpp"
#include "runtime/old_rules.hpp"

namespace tandem::runtime {
namespace {

void receive(Turn& turn, const letter::Message& letter) {
    receive_message(turn, letter);
}

void receive(Turn& turn, const letter::Broadcast& letter) {
    on_broadcast(turn, letter);
}

void receive(Turn& turn, const letter::RollCall& letter) {
    on_roll_call(turn, letter);
}

void receive(Turn& turn, const letter::Present& letter) {
    on_present(turn, letter);
}

void receive(Turn& turn, const letter::Table& letter) {
    on_table(turn, letter);
}

void receive(Turn& turn, const letter::TableSwitch& letter) {
    on_table_switch(turn, letter);
}

void receive(Turn& turn, const letter::Watch& letter) {
    on_watch(turn, letter);
}

void receive(Turn& turn, const letter::Exited& letter) {
    on_exited(turn, letter);
}

void receive(Turn& turn, const letter::Pressure& letter) {
    on_pressure(turn, letter);
}

void receive(Turn& turn, const letter::HoldQuery& letter) {
    on_hold_query(turn, letter);
}

// A child that is whole ignored these.
void receive(Turn& turn, const letter::Seed& /*letter*/) {
    if (is_unborn(turn.shard, turn.workspace)) throw OlderRulesNeeded();
}

void receive(Turn& turn, const letter::Handover& letter) {
    on_handover(turn, letter);
}

void receive(Turn& turn, const letter::WatchFormat2& letter) {
    on_watch(turn,
             {letter.to, letter.from, 0, letter.begins ? letter::Watch::Life::coming : letter::Watch::Life::none});
}

void receive(Turn& turn, const letter::ExitedFormat2& letter) {
    on_exited(turn, {letter.to, letter.from, 0});
}

// The usual case, in which the letter need not be copied out of the way of its handler's sends, nor read twice.
bool receive_lone_message(Turn& turn) {
    wire::Reader reader(turn.shard.local_letters.view());
    if (reader.varint() != wire::tag_of<letter::Any, letter::Message>) return false;
    const auto message = reader.get<letter::Message>();
    if (!reader.ok() || !reader.done()) return false;
    turn.workspace.letter.swap(turn.shard.local_letters);
    turn.shard.local_letters.clear();
    if (turn.shard.broadcasts) [[unlikely]]
        catch_up_within_run(turn, message.to);
    // The sender has just run, and then the receiver has. Were that ever wrong, it would only spoil a guess.
    ShardState& shard = turn.shard;
    const std::size_t sender = shard.last_active - std::size_t{1};
    turn.addressee_place = shard.processes.likely_receiver_of(sender);
    receive(turn, message);
    if (const std::size_t receiver = shard.last_active - std::size_t{1};
        receiver != turn.addressee_place && receiver != sender)
        shard.processes.note_receiver(sender, receiver);
    return true;
}

}  // namespace

void receive_letter(Turn& turn, ByteView frame) {
    wire::for_each_frame<letter::Any>(frame, [&](const auto& letter) { receive(turn, letter); });
}

void receive_broadcast(Turn& turn, const letter::Message& message) {
    Process& process = receiver_of(turn, message);
    // It is marked, since even one that runs at once can still end in the mail, if it fails or is put off.
    deliver(turn, process, {Cause::broadcast, message.from, message.message});
    turn.shard.processes.tidy(process);
}

void receive_local_letter(Turn& turn) {
    Buffer& letters = turn.shard.local_letters;
    wire::Reader reader(letters.view());
    read_author(reader);
    Buffer& first = turn.workspace.letter;
    first.clear();
    first.append(letters.view().substr(0, letters.size() - reader.rest().size()));
    letters.consume(first.size());
    if (turn.shard.broadcasts) [[unlikely]]
        catch_up_within_run(turn, addressee_of(first.view()));
    receive_letter(turn, first.view());
}

void deliver_local_letters(Turn& turn) {
    while (!turn.shard.local_letters.empty()) {
        if (!receive_lone_message(turn)) receive_local_letter(turn);
    }
}

}  // namespace tandem::runtime
