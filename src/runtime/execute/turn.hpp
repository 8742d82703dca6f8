// The execution of one entry: the shard's state, and the ways out of it.
#pragma once

#include <span>

#include "base/protocol_11.hpp"
#include "runtime/execute/step_subject.hpp"
#include "runtime/execute/workspace.hpp"
#include "runtime/state/shard_state.hpp"

namespace tandem::runtime {

// The first byte of an event::Note.
enum class NoteKind : std::uint8_t { digests, pace, keys_closed, keys_open };

template <class Answer>
bool has_messages(const Answer& answer) {
    if constexpr (requires { answer.reply; }) return !answer.reply.empty();
    if constexpr (requires { answer.records; }) return !answer.records.empty();
    if constexpr (requires { answer.page; }) return has_messages(answer.page);
    if constexpr (std::is_same_v<Answer, answer::State>) return answer.process.parked.has_value();
    return std::is_same_v<Answer, answer::CutPage>;
}

inline void name_running_module(const ShardState& shard, Buffer& payload) {
    if (shard.program == nullptr || !shard.program->has_enums()) return;
    if (const auto [module, version] = shard.latest_deploy; module == shard.program->hash())
        wire::put_frame<answer::Any>(payload, answer::Switched{module, version});
}

struct Turn {
    ShardState& shard;
    Workspace& workspace;
    Buffer* outputs = nullptr;  // Null unless leading.
    std::span<const event::Park> parks;
    std::optional<ByteView> transcript;  // The lines to follow, if the log has them.
    const EarlierRun* rerun = nullptr;   // Set while an event runs only to rebuild its state.
    std::uint32_t steps = 0;             // Taken so far in this entry.
    std::uint32_t logged_runs = 0;
    std::uint32_t ordinal = 0;        // Of the next step. Beside `steps`, GCC would load both at once, and stall.
    std::size_t addressee_place = 0;  // A guess at that of the logged run's addressee.
    std::int64_t budget = 0;  // How many more timers, pieces of mail and letters within the group this run may handle.
    std::size_t allowance = ~std::size_t{0};  // How many more bytes it may send through the log.
    std::size_t allowance_per_byte = 1;
    bool has_events = false;
    bool has_old_rules = false;      // The entry began in protocol 10 (protocol_10/rules.hpp).
    bool is_watchful = false;        // Its events may be told to wait (flow/scheduler.hpp).
    bool has_cut_run_short = false;  // For lack of time, since the present turn began.
    bool ticked = false;
    bool killed = false;
    bool changed_calls = false;  // To services.
    bool has_inherited = false;
    bool has_new_places = false;  // A split has numbered the processes afresh.
    bool tries_loading = false;   // Every state, once the entry's events have run.
    Round round;
    protocol_10::EntryState old;
    std::optional<Finding> finding;

    [[nodiscard]] bool changed_census() const { return steps != 0 || killed || changed_calls; }

    [[nodiscard]] Step next_step(const StepSubject& subject) const {
        const auto mark = static_cast<std::uint32_t>(subject.hash);
        return {shard.position.index,
                ordinal + mark * 0x85EBCA6BU};  // Or one more event would make up for a step less.
    }
    Step take_step(const StepSubject& subject) {
        const Step step = next_step(subject);
        ++steps;
        ++ordinal;
        return step;
    }

    // Null unless the next step is one that must not run. It then counts as taken.
    const event::Park* take_park(const StepSubject& subject) {
        for (const event::Park& park : parks) {
            if (park.step != next_step(subject)) continue;
            take_step(subject);
            return &park;
        }
        return nullptr;
    }

    [[nodiscard]] const Layout& layout() const { return layout_of(shard, workspace); }
    [[nodiscard]] ShardId shard_of(std::string_view process) const { return layout().shard_of(process); }

    // Outside the bounds of the run, and out of order with the author's other letters. For those, see `send_letter`.
    template <class Letter>
    [[gnu::always_inline]] void post(const Letter& letter) {
        shard.outbox.add(letter);
    }

    // This entry holds something of an erased process. Later gateways see to it that none does.
    void note_erased_trace() {
        if (shard.protocol < since::guarded_erasures) shard.latest_trace = {shard.id, shard.position};
    }

    template <class Answer>
    void answer(Subscriber to, const Answer& answer, bool tells_of_trace = false) {
        if (outputs == nullptr) return;
        constexpr bool acknowledges =
            std::is_same_v<Answer, answer::Saved> || std::is_same_v<Answer, answer::Duplicate> ||
            std::is_same_v<Answer, answer::Uncompared> || std::is_same_v<Answer, answer::Done>;
        workspace.encoded.clear();
        if (const auto& trace = shard.latest_trace; tells_of_trace && trace)
            wire::put_frame<answer::Any>(workspace.encoded, answer::NeedsPurge{trace->shard, trace->at});
        if (has_messages(answer)) name_running_module(shard, workspace.encoded);
        wire::put_frame<answer::Any>(workspace.encoded, answer);
        wire::put_frame<output::Any>(*outputs,
                                     output::Answer{to.gateway, to.id, acknowledges, workspace.encoded.view()});
    }
};

}  // namespace tandem::runtime
