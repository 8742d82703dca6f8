#include "runtime/workers.hpp"

#include "module/module.hpp"

namespace tandem::rig {
namespace {

std::atomic<Duration>& toiled() {
    static std::atomic<Duration> time{};
    return time;
}

std::int64_t unsteady() {
    static std::int64_t calls = 0;
    return ++calls;
}

std::int64_t draw(Context& context) {
    return static_cast<std::int64_t>(context.random());
}

// False if the action has passed on the rest of the script.
bool perform(Worker& worker, Context& context, const Action& action, const Script& rest) {
    switch (action.verb) {
        case Verb::add:
            worker.total += action.number;
            break;
        case Verb::send:
            context.send(action.text, rest);
            return false;
        case Verb::send_each:
            for (std::int64_t i = 0; i < action.number; ++i) context.send(action.text, rest);
            return false;
        case Verb::send_unwanted:
            context.send(action.text, Action{});
            break;
        case Verb::reply:
            context.reply(Report{worker.total, std::string(static_cast<std::size_t>(action.number), 'x')});
            break;
        case Verb::emit:
            for (std::int64_t i = 0; i < action.number; ++i) context.emit(Report{worker.total, action.text});
            break;
        case Verb::emit_context:
            context.emit(Report{context.now().time_since_epoch().count(), std::string(context.sender())});
            break;
        case Verb::emit_random:
            context.emit(Report{draw(context), ""});
            break;
        case Verb::emit_unsteady:
            context.emit(Report{unsteady(), ""});
            break;
        case Verb::keep_unsteady:
            worker.total = unsteady();
            break;
        case Verb::after:
            worker.timer = context.after(std::chrono::milliseconds(action.number), rest);
            return false;
        case Verb::cancel:
            context.cancel(worker.timer);
            break;
        case Verb::exit:
            context.exit();
            break;
        case Verb::watch:
            context.watch(action.text);
            break;
        case Verb::spin:
            ++worker.total;
            for (std::int64_t i = 0; i < action.number; ++i) context.send(context.self(), Script{{action}});
            break;
        case Verb::fail:
            throw std::runtime_error("as asked");
        case Verb::fail_while_small:
            if (worker.total < action.number) throw std::runtime_error("too small");
            break;
        case Verb::toil:
            move_handler_clock(Duration(action.number));
            break;
        case Verb::grow:
            worker.ballast.append(static_cast<std::size_t>(action.number), 'x');
            break;
        case Verb::follow_whim:
            if (whim() == INT32_MIN) __builtin_trap();
            if (whim() < 0) throw std::runtime_error("on a whim");
            for (std::int64_t i = 0; i < whim(); ++i) context.send(action.text, Report{draw(context), ""});
            break;
        case Verb::send_whim:
            return perform(worker, context, {Verb::send_each, whim(), action.text}, rest);
        case Verb::after_whim:
            for (std::int64_t i = 0; i < whim(); ++i) context.after(std::chrono::milliseconds(action.number), rest);
            return false;
        case Verb::cancel_id:
            context.cancel(TimerId{static_cast<std::uint64_t>(action.number)});
            break;
        case Verb::send_random:
            worker.total = draw(context);
            context.send(action.text, Report{worker.total, ""});
            break;
        case Verb::broadcast:
            context.broadcast(action.text, rest);
            return false;
        case Verb::deadline:
            context.after_delivered(context.now() + std::chrono::milliseconds(action.number), rest);
            return false;
        case Verb::refuse:
            context.refuse(action.text);
            break;
        case Verb::defer:
            context.send(action.text, Due{context.defer()});
            break;
        case Verb::keep_odd:
            worker.even.value = 1;
            break;
        case Verb::settle:
            context.send(worker.askers.at(0).process, Due{worker.askers.at(0), action.number});
            worker.askers.erase(worker.askers.begin());
            break;
    }
    return true;
}

void define_workers(Types& types) {
    types.process<Worker, Script, Report, AddEven, Due>("w");
    types.process<Worker, Script, Report, AddEven, Due>("job").starts_on<Script, AddEven>();
}

std::map<ModuleHash, std::shared_ptr<const Module>>& added_modules() {
    static std::map<ModuleHash, std::shared_ptr<const Module>> added;
    return added;
}

void define_first(Types& types) {
    define_workers(types);
    types.process<v1::Account, v1::Pay, v1::PayLater>("account");
}

void define_second(Types& types) {
    types.process<v2::Account, v2::Pay, v1::PayLater>("account");
    define_workers(types);
    types.process<v1::Account, v1::Pay>("newcomer", ignoring<v1::PayLater>);
}

void define_third(Types& types) {
    define_workers(types);
    types.process<v3::Account, v1::Pay>("account").upgrade_from<v1::Account>();
}

}  // namespace

void Worker::on(Context& context, const Script& script) {
    for (auto action = script.actions.begin(); action != script.actions.end(); ++action) {
        if (!perform(*this, context, *action, Script{{action + 1, script.actions.end()}})) return;
    }
}

Instant handler_clock() {
    return Instant(toiled().load());
}

void move_handler_clock(Duration time) {
    toiled() = toiled().load() + time;
}

const std::atomic<Duration>& handler_time() {
    return toiled();
}

std::int64_t& whim() {
    static std::int64_t value = 0;
    return value;
}

std::shared_ptr<const Module> test_module(ModuleHash hash) {
    if (hash == first_version) return Module::linked(&module_entry<&define_first>);
    if (hash == second_version) return Module::linked(&module_entry<&define_second>);
    if (hash == third_version) return Module::linked(&module_entry<&define_third>);
    if (added_modules().contains(hash)) return added_modules().at(hash);
    throw std::runtime_error("no such module");
}

ModuleHash add_test_module(abi::Entry entry) {
    return add_test_module(Module::linked(entry));
}

ModuleHash add_test_module(std::shared_ptr<const Module> module) {
    return added_modules().emplace(ModuleHash{1000 + added_modules().size()}, std::move(module)).first->first;
}

}  // namespace tandem::rig
