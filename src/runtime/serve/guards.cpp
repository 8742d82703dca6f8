#include "runtime/serve/guards.hpp"

#include "protocol/bare_commands.hpp"

namespace tandem::runtime {
namespace {

KeyId key_in_space(std::string_view space, ProducerId once) {
    return KeyId{wire::Fixed64{hash64(space, static_cast<std::uint64_t>(once))}};
}

// A command of a kind that drops data, and drops more each time that it is carried out.
struct Destruction {
    KeyId own_key;
    std::string_view kind;
    bool would_drop = false;
    bool leaves_mark = would_drop;
};

std::optional<Destruction> destruction_in(ByteView command, bool is_alive, const Parked* parked) {
    std::optional<Destruction> found;
    const auto on_kill = [&](const request::Kill& kill) {
        found = {key_of_command(kill.once), mark_of_bare_kill, is_alive};
    };
    const auto on_resume = [&](const request::Resume& resume) {
        const bool has_event = parked != nullptr && parked->why == Parked::Why::event;
        if (resume.skip) found = {key_of_command(resume.once), mark_of_bare_skip, has_event};
    };
    // An erasure that broke off is asked for again, which does no harm while the process has not started anew.
    const auto on_erase = [&](const request::Erase& erase) {
        found = {key_of_erasure(erase.once), mark_of_bare_erasure, is_alive, true};
    };
    wire::for_each_frame<request::Any>(command, wire::Overloaded{on_kill, on_resume, on_erase, [](const auto&) {}});
    return found;
}

}  // namespace

KeyId key_of_command(ProducerId once) {
    return key_in_space("command", once);
}

KeyId key_of_erasure(ProducerId once) {
    return key_in_space("erase", once);
}

KeyId key_of_bare(std::string_view kind) {
    return key_in_space(kind, {});
}

bool passes_guard(Turn& turn, Subscriber client, const request::Guarded& guarded) {
    ShardState& shard = turn.shard;
    const Process* const process = shard.processes.find_to_read(guarded.process);
    const Parked* parked = nullptr;
    if (process != nullptr && process->ties) {
        if (const std::optional<Parked>& parking = process->ties->parked) parked = &*parking;
    }
    const auto destruction = destruction_in(guarded.command, process != nullptr && process->is_alive(), parked);
    // A gateway's own repeat gets the first answer.
    if (destruction && shard.keys.contains(guarded.process, destruction->own_key)) return true;
    if (guarded.parked_by && parked != nullptr && parked->since > *guarded.parked_by) {
        turn.answer(client, answer::NotFound{});
        return false;
    }
    if (!guarded.is_bare || !destruction) return true;
    const KeyId mark = key_of_bare(destruction->kind);
    if (!shard.keys.contains(guarded.process, mark)) {
        if (destruction->leaves_mark) shard.keys.add(guarded.process, mark, 0, "", shard.served());
        return true;
    }
    if (destruction->would_drop) turn.answer(client, answer::MayBeRepeat{});
    return !destruction->would_drop;
}

}  // namespace tandem::runtime
