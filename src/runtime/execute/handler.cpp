#include "runtime/execute/handler.hpp"

#include "base/rare.hpp"
#include "runtime/deploy/coming.hpp"
#include "runtime/execute/call.hpp"
#include "runtime/execute/step.hpp"

namespace tandem::runtime {
namespace {

Call& call_of(abi::Context* context) {
    return *static_cast<Call*>(context->node);
}

constexpr abi::Calls calls{
    .send = [](abi::Context* context, abi::Bytes to,
               abi::Bytes message) { return call_of(context).send(from_abi(to), from_abi(message)); },
    .emit = [](abi::Context* context, abi::Bytes message) { return call_of(context).emit(from_abi(message)); },
    .reply = [](abi::Context* context, abi::Bytes message) { return call_of(context).reply(from_abi(message)); },
    .after =
        [](abi::Context* context, std::int64_t delay_us, abi::Bytes message, std::uint64_t* timer) {
            return call_of(context).schedule(Duration(delay_us), from_abi(message), from_abi(message), *timer);
        },
    .cancel = [](abi::Context* context, std::uint64_t timer) { call_of(context).cancel(timer); },
    .random = [](abi::Context* context) { return call_of(context).random(); },
    .exit = [](abi::Context* context) { call_of(context).exit(); },
    .watch = [](abi::Context* context, abi::Bytes name) { return call_of(context).watch(from_abi(name)); },
    .ask =
        [](abi::Context* context, abi::Bytes to, abi::Bytes message, std::int64_t timeout_us, abi::Bytes purpose,
           std::uint64_t* timer) {
            return call_of(context).ask(from_abi(to), from_abi(message), Duration(timeout_us), from_abi(purpose),
                                        *timer);
        },
    .every =
        [](abi::Context* context, std::int64_t period_us, abi::Bytes message, std::uint64_t* timer) {
            return call_of(context).every(Duration(period_us), from_abi(message), *timer);
        },
    .defer = [](abi::Context* context, abi::Asker* asker) { *asker = call_of(context).defer(); },
    .reply_to = [](abi::Context* context, const abi::Asker* asker,
                   abi::Bytes message) { return call_of(context).reply_to(*asker, from_abi(message)); },
    .refuse = [](abi::Context* context, abi::Bytes why) { return call_of(context).turn_down(from_abi(why)); },
    .log = [](abi::Context* context, abi::Bytes line) { call_of(context).log(from_abi(line)); },
    .broadcast = [](abi::Context* context, abi::Bytes prefix,
                    abi::Bytes message) { return call_of(context).broadcast(from_abi(prefix), from_abi(message)); },
    .after_delivered =
        [](abi::Context* context, std::int64_t time_us, abi::Bytes message, std::uint64_t* timer) {
            return call_of(context).after_delivered(WallTime(Duration(time_us)), from_abi(message), *timer);
        },
    .table = [](abi::Context* context, std::uint32_t fingerprint,
                const void** value) { return call_of(context).table(fingerprint, *value); },
};

// Finds the event that leaves a state which cannot be saved, by failing in its step.
void try_saving_if_distrusted(const Process& process) {
    if (!process.instance) return;
    const ProcessType& type = process.instance.type();
    if (!type.chores->distrusts(type.saving(process.name))) return;
    Buffer state;
    type.chores->activity.is_trying_to_save = true;
    process.save_state(state);
    type.chores->activity.is_trying_to_save = false;
}

[[gnu::always_inline]] inline abi::Status call_handler(Workspace& workspace, Process& process, abi::Context& context,
                                                       ByteView message) {
    BufferOutput error(workspace.error);
    return process.instance.type().code.handle(process.instance.object(), &context, to_abi(message), &error);
}

// Empty after a clean crash.
[[gnu::cold, gnu::noinline]] std::optional<abi::Status> call_recoverably(Workspace& workspace, Process& process,
                                                                         abi::Context& context, ByteView message) {
    constexpr std::size_t most_leaked = 256 * limits::mib;  // Then a crash restarts the node, which frees it all.
    sigjmp_buf recovery;
    if (sigsetjmp(recovery, 0) != 0) {
        workspace.activity.recovery = nullptr;
        workspace.leaked_bytes += limits::kib + workspace.state.size();
        return std::nullopt;
    }
    if (workspace.leaked_bytes < most_leaked) workspace.activity.recovery = &recovery;
    const abi::Status status = call_handler(workspace, process, context, message);
    workspace.activity.recovery = nullptr;
    return status;
}

[[gnu::cold]] void undo_event(Workspace& workspace, Process& process, bool crashed) {
    const ProcessType& type = process.instance.type();
    crashed ? process.instance.abandon() : process.instance.reset();
    process.instance.keep({&type, workspace.state.view()});
    workspace.reply.clear();
}

[[gnu::cold]] void undo_or_fail(Workspace& workspace, Process& process, const RunningStep& step, bool is_saved,
                                bool crashed) {
    const Buffer error = std::move(workspace.error);
    const std::string how = std::string("threw: ").append(error.view().substr(0, 4 * limits::kib));
    if (!is_saved) step.fail(how);
    TANDEM_RARE("a failed event is undone on the spot");
    undo_event(workspace, process, crashed);
    workspace.refusal = crashed ? std::string(workspace.activity.crash_reason) : step.explain(how);
}

}  // namespace

Handled run_handler(Turn& turn, Process& process, const Event& event, std::string_view message_type, bool is_saved) {
    Workspace& workspace = turn.workspace;
    if (workspace.observer != nullptr) workspace.observer->before_event(process, event);
    Handled handled;
    Call call(turn, process, event, handled, is_saved);
    abi::Context context{&calls, &call, to_abi(process.name), to_abi(event.sender),
                         turn.shard.now.time_since_epoch().count()};
    if (const Occasion* const occasion = workspace.occasion) [[unlikely]] {
        if (occasion->ending) context.ending = &*occasion->ending;
    }

    const RunningStep step(turn, process.name, message_type);
    if (process.instance.object() == nullptr) [[unlikely]] {
        if (const schema::Problem problem = process.instance.load_kept()) step.fail("cannot be loaded: " + *problem);
    }
    abi::Status status = abi::Status::ok;
    bool crashed = false;
    if (is_saved) [[unlikely]] {
        const std::optional<abi::Status> recovered = call_recoverably(workspace, process, context, event.message);
        crashed = !recovered;
        status = recovered.value_or(abi::Status::threw);
    } else {
        status = call_handler(workspace, process, context, event.message);
    }
    if (status == abi::Status::threw) [[unlikely]] {
        undo_or_fail(workspace, process, step, is_saved, crashed);
        handled = {.undone = true};
        return handled;  // Always this one, so that it is not copied: the copy would wait for each field's store.
    }
    if (is_saved && status == abi::Status::ok && !handled.exits &&
        workspace.transcriber.puts_off(turn, process, {.has_run = true}, !fits_coming_modules(turn, process)))
        [[unlikely]] {
        undo_event(workspace, process, /*crashed=*/false);
        handled = {.is_put_off = true};
        return handled;
    }
    call.finish();
    if (workspace.observer != nullptr) workspace.observer->after_event(process, handled.exits);
    handled.malformed = status != abi::Status::ok;
    if (handled.exits) process.instance.reset();  // Within the step, since a destructor is user code too.
    if (!workspace.chores.distrusted.empty()) [[unlikely]]
        try_saving_if_distrusted(process);
    return handled;
}

}  // namespace tandem::runtime
