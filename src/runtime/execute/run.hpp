// A *run* is the work that one thing in the log causes: a letter, a request, or one process's part in a Tick. It stays
// within one process's group, and its bounds follow from the log alone. So what a process does, and in which entry,
// never depends on the handlers of other groups, even if they act otherwise on a replay (journal/isolation.md).
#pragma once

#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

[[gnu::always_inline]] inline void begin_run(Turn& turn, std::uint64_t id, std::int64_t steps, std::size_t bytes) {
    turn.ordinal = static_cast<std::uint32_t>(id) * 0x9E3779B1U;  // Far apart, since a deploy is one long run.
    turn.workspace.transcriber.begin_run(id);
    turn.budget = steps;
    turn.allowance = bytes;
}

// For a letter or request that takes up this many of the entry's bytes.
[[gnu::always_inline]] inline void begin_logged_run(Turn& turn, ByteView addressee, std::size_t bytes) {
    begin_run(turn, turn.logged_runs++, limits::steps_per_event, bytes * turn.allowance_per_byte);
    turn.workspace.transcriber.address_run(turn, addressee);
}

template <class Letter>
[[gnu::always_inline]] inline bool is_local(const Letter& letter) {
    // An answer to a roll call names no process. Its two empty names must not count as one group.
    if constexpr (std::is_same_v<Letter, letter::Present>) return false;
    return stays_in_group(by_halves(letter.to), by_halves(letter.from));
}

// False if the run has no room for the letter.
template <class Letter>
[[gnu::always_inline]] inline bool send_within_run(Turn& turn, const Letter& letter) {
    if (is_local(letter)) {
        if (turn.budget <= 0) return false;
        --turn.budget;
        put_letter(turn.shard.local_letters, letter);
    } else {
        if (weight_of(letter) > turn.allowance) return false;
        turn.allowance -= weight_of(letter);
        turn.post(letter);
    }
    return true;
}

[[gnu::cold]] void keep_unsent(Turn& turn, Process& author, const letter::Any& letter);
// From among its unsent letters. The process must have ties.
void drop_messages_to_itself(Turn& turn, Process& author);

// Sends the letter now, or keeps it for a later run. If `author` then has ties, the caller must `reconsider` it.
template <class Letter>
[[gnu::always_inline]] inline void send_letter(Turn& turn, Process& author, const Letter& letter) {
    const bool must_queue = author.ties && !author.ties->unsent.empty();
    if (must_queue || !send_within_run(turn, letter)) keep_unsent(turn, author, letter);
}

// Delivers the letters within the group, and gives the rest of the run to the letters that `process` has yet to send.
// Its mail is left to Ticks, unless the run is that of a command, which may have resumed it.
void finish_long_run(Turn& turn, std::string_view process, bool is_command);
inline void finish_run(Turn& turn, std::string_view process) {
    const ShardState& shard = turn.shard;
    if (!shard.local_letters.empty() || !shard.awaiting_tick.empty()) {
        finish_long_run(turn, process, /*is_command=*/false);
    }
}

// A whole run, before that of an input (all/broadcast_mail.hpp). If any are left, the input must wait.
void run_broadcasts_in_mail(Turn& turn, const request::Input& input);

// These are whole runs of a Tick. The last two also send the process's unsent letters and work off its mail.
void run_timers(Turn& turn, std::string_view process);
void run_turn(Turn& turn, std::string_view process, std::int64_t members_of_round);
void run_backlog(Turn& turn, std::string_view process, std::int64_t steps, std::size_t bytes);

}  // namespace tandem::runtime
