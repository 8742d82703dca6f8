// One run of a process's handler.
#pragma once

#include "runtime/execute/call.hpp"
#include "runtime/execute/step.hpp"

namespace tandem::runtime {

// Each passes to the Call in abi::Context::node.
extern const abi::Calls node_calls;

[[gnu::always_inline]] inline abi::Status call_handler(Workspace& workspace, Process& process, abi::Context& context,
                                                       ByteView message) {
    BufferOutput error(workspace.error);
    return process.instance.type().code.handle(process.instance.object(), &context, to_abi(message), &error);
}

// For a state that Workspace::state has. If the event is undone, `handled` says so, and the result is empty.
std::optional<abi::Status> call_undoably(Turn& turn, Process& process, const RunningStep& step, abi::Context& context,
                                         ByteView message, Handled& handled);
void load_for_step(Process& process, const RunningStep& step);
[[noreturn]] void fail_for_throwing(Workspace& workspace, const RunningStep& step);
// Finds the event that leaves a state which cannot be saved, by failing in its step.
void try_saving_if_distrusted(const Process& process);

// Takes the entry's next step. The process must be running and accept the message. A reply to an input is left in the
// workspace. If the handler throws, this throws Fault, unless `is_saved` says that Workspace::state has the state.
[[gnu::always_inline]] inline Handled run_handler(Turn& turn, Process& process, const Event& event,
                                                  std::string_view message_type, bool is_saved) {
    Workspace& workspace = turn.workspace;
    if (workspace.observer != nullptr) [[unlikely]]
        workspace.observer->before_event(process, event);
    Handled handled;  // Always the result, so that it is not copied: the copy would wait for each field's store.
    Call call(turn, process, event, handled, is_saved);
    abi::Context context{&node_calls, &call, to_abi(process.name()), to_abi(event.sending_process()),
                         turn.shard.now.time_since_epoch().count()};
    if (const Occasion* const occasion = workspace.occasion) [[unlikely]] {
        if (occasion->ending) context.ending = &*occasion->ending;
    }

    const RunningStep step(turn, subject_of(process, event), message_type);
    if (process.instance.object() == nullptr) [[unlikely]]
        load_for_step(process, step);
    const std::optional<abi::Status> status = is_saved
                                                  ? call_undoably(turn, process, step, context, event.message, handled)
                                                  : call_handler(workspace, process, context, event.message);
    process.instance.note_allocations(workspace.activity);
    call.throw_node_error();
    if (!status) return handled;
    if (status == abi::Status::threw) [[unlikely]]
        fail_for_throwing(workspace, step);
    call.finish();
    if (workspace.observer != nullptr) [[unlikely]]
        workspace.observer->after_event(process, handled.exits);
    handled.malformed = status != abi::Status::ok;
    if (handled.exits) [[unlikely]]
        process.instance.reset();  // Within the step, since a destructor is user code too.
    if (!workspace.chores.distrusted.empty()) [[unlikely]]
        try_saving_if_distrusted(process);
    return handled;
}

}  // namespace tandem::runtime
