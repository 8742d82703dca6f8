#include "runtime/execute/handler.hpp"
#include "module/scratch.hpp"

#include "base/rare.hpp"
#include "runtime/deploy/coming.hpp"

namespace tandem::runtime {
namespace {

Call& call_of(abi::Context* context) {
    return *static_cast<Call*>(context->node);
}

template <auto Act, class... Arguments>
[[gnu::always_inline]] inline abi::Refusal shielded(abi::Context* context, Arguments&&... arguments) {
    return call_of(context).shield([&](Call & call) __attribute__((always_inline)) {
        return (call.*Act)(std::forward<Arguments>(arguments)...);
    });
}

// Empty after a clean crash.
[[gnu::noinline]] std::optional<abi::Status> call_recoverably(Workspace& workspace, Process& process,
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

void undo_event(Workspace& workspace, Process& process, bool crashed) {
    const ProcessType& type = process.instance.type();
    crashed ? process.instance.abandon() : process.instance.reset();
    process.instance.keep({&type, workspace.state.view()});
    workspace.reply.clear();
    tell_fate(workspace.observer, process, Observer::Fate::undone);
}

std::string take_what_was_thrown(Workspace& workspace) {
    const Buffer error = std::move(workspace.error);
    return std::string("threw: ").append(error.view().substr(0, 4 * limits::kib));
}

}  // namespace

// Those without a shield use no file, and no table of the shard.
constinit const abi::Calls node_calls{
    .send = [](abi::Context* context, abi::Bytes to,
               abi::Bytes message) { return shielded<&Call::send>(context, from_abi(to), from_abi(message)); },
    .emit = [](abi::Context* context, abi::Bytes message) { return shielded<&Call::emit>(context, from_abi(message)); },
    .reply = [](abi::Context* context,
                abi::Bytes message) { return shielded<&Call::reply>(context, from_abi(message)); },
    .after =
        [](abi::Context* context, std::int64_t delay_us, abi::Bytes message, std::uint64_t* timer) {
            if (*timer == abi::timer_is_dated)
                return shielded<&Call::at>(context, Duration(delay_us), from_abi(message), *timer);
            return shielded<&Call::schedule<>>(context, Duration(delay_us), from_abi(message), from_abi(message),
                                               *timer);
        },
    .cancel = [](abi::Context* context, std::uint64_t timer) { shielded<&Call::cancel>(context, timer); },
    .random = [](abi::Context* context) { return call_of(context).random(); },
    .exit = [](abi::Context* context) { call_of(context).exit(); },
    .watch = [](abi::Context* context, abi::Bytes name) { return shielded<&Call::watch>(context, from_abi(name)); },
    .ask =
        [](abi::Context* context, abi::Bytes to, abi::Bytes message, std::int64_t timeout_us, abi::Bytes purpose,
           std::uint64_t* timer) {
            return shielded<&Call::ask>(context, from_abi(to), from_abi(message), Duration(timeout_us),
                                        from_abi(purpose), *timer);
        },
    .every =
        [](abi::Context* context, std::int64_t period_us, abi::Bytes message, std::uint64_t* timer) {
            return shielded<&Call::every>(context, Duration(period_us), from_abi(message), *timer);
        },
    .defer = [](abi::Context* context, abi::Asker* asker) { *asker = call_of(context).defer(); },
    .reply_to = [](abi::Context* context, const abi::Asker* asker,
                   abi::Bytes message) { return shielded<&Call::reply_to>(context, *asker, from_abi(message)); },
    .refuse = [](abi::Context* context, abi::Bytes why) { return shielded<&Call::turn_down>(context, from_abi(why)); },
    .log = [](abi::Context* context, abi::Bytes line) { shielded<&Call::log>(context, from_abi(line)); },
    .broadcast =
        [](abi::Context* context, abi::Bytes prefix, abi::Bytes message) {
            return shielded<&Call::broadcast>(context, from_abi(prefix), from_abi(message));
        },
    .after_delivered =
        [](abi::Context* context, std::int64_t time_us, abi::Bytes message, std::uint64_t* timer) {
            return shielded<&Call::after_delivered>(context, WallTime(Duration(time_us)), from_abi(message), *timer);
        },
    .table =
        [](abi::Context* context, std::uint32_t fingerprint, const void** value) {
            *value = nullptr;
            const abi::Refusal refusal = shielded<&Call::table>(context, fingerprint, *value);
            return refusal == nullptr && *value == nullptr ? "the node has failed" : refusal;
        },
    .scratch = &thread_scratch,
    .caller = [](abi::Context* context) { return to_abi(call_of(context).caller()); },
    .end_ask =
        [](abi::Context* context, std::uint64_t timer, abi::Bytes purpose) {
            bool may_have_taken_effect = true;
            call_of(context).shield(
                [&](Call& call) { may_have_taken_effect = call.end_ask(timer, from_abi(purpose)); });
            return may_have_taken_effect;
        },
};

std::optional<abi::Status> call_undoably(Turn& turn, Process& process, const RunningStep& step, abi::Context& context,
                                         ByteView message, Handled& handled) {
    Workspace& workspace = turn.workspace;
    const std::optional<abi::Status> status = call_recoverably(workspace, process, context, message);
    if (!status || status == abi::Status::threw) {
        TANDEM_RARE("a failed event is undone on the spot");
        const std::string how = take_what_was_thrown(workspace);
        undo_event(workspace, process, /*crashed=*/!status);
        workspace.refusal = status ? step.explain(how) : std::string(workspace.activity.crash_reason);
        handled = {.undone = true};
        return std::nullopt;
    }
    if (status == abi::Status::ok && !handled.exits &&
        workspace.transcriber.puts_off(turn, process, {.has_run = true}, !fits_coming_modules(turn, process))) {
        undo_event(workspace, process, /*crashed=*/false);
        handled = {.is_put_off = true};
        return std::nullopt;
    }
    return status;
}

void load_for_step(Process& process, const RunningStep& step) {
    if (const schema::Problem problem = process.instance.load_kept()) step.fail("cannot be loaded: " + *problem);
}

void fail_for_throwing(Workspace& workspace, const RunningStep& step) {
    step.fail(take_what_was_thrown(workspace));
}

void try_saving_if_distrusted(const Process& process) {
    if (!process.instance) return;
    const ProcessType& type = process.instance.type();
    if (!type.chores->distrusts(type.saving(process.name()))) return;
    Buffer state;
    type.chores->activity.is_trying_to_save = true;
    process.save_state(state);
    type.chores->activity.is_trying_to_save = false;
}

}  // namespace tandem::runtime
