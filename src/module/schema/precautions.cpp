#include "module/schema/precautions.hpp"

#include "module/schema/comparison.hpp"
#include "module/schema/pairing.hpp"
#include "module/schema/script_precautions.hpp"
#include "module/schema/spent_hooks.hpp"
#include "module/schema/walk.hpp"

namespace tandem::schema {
namespace {

// A hook that the running module has too has had its turn. TypeScript describes each hook in two forms, of one name.
bool is_new_hook(const DeployPlan& plan, const Process& earlier, const Process& process, TypeId hook) {
    return std::ranges::none_of(process.upgrades_from, [&](TypeId form) {
        const auto is_alike = [&](TypeId known) {
            return is_same_hook({plan.running, known, earlier.state}, {plan.next, form, process.state});
        };
        return plan.next.type(form).name == plan.next.type(hook).name &&
               std::ranges::any_of(earlier.upgrades_from, is_alike);
    });
}

void find_idle_state_hooks(const DeployPlan& plan, const Process& earlier, const Process& process, Lines& lines) {
    if (find_upgrade_hook(plan.running, earlier.state, plan.next, process)) return;
    for (const TypeId hook : process.upgrades_from) {
        const std::string& name = plan.next.type(hook).name;
        if (is_dropped(plan.drops, name) || !is_new_hook(plan, earlier, process, hook)) continue;
        add_once(lines, fmt::format("the hook would not run, because {0} differs from the running state of \"{1}\" "
                                    "({2}). Copy the running struct exactly, with its types, enumerators and order, "
                                    "or pass the hook by with --drop {0}",
                                    name, process.name, names_in(plan.running.type(earlier.state).parts)));
    }
}

bool is_new_hook(const DeployPlan& plan, const MessageHook& hook) {
    return std::ranges::none_of(plan.running.message_hooks(), [&](const MessageHook& known) {
        return known.later.name == hook.later.name && is_same_hook({plan.running, known.earlier, known.later.type},
                                                                   {plan.next, hook.earlier, hook.later.type});
    });
}

bool has_message_for_hook(const Schema& from, const Schema& next, std::size_t hook) {
    bool has_one = false;
    for_each_shared_type(from, next, [&](const Process& earlier, const Process& process) {
        for (const Message& sent : earlier.accepts) has_one |= find_message_hook(from, sent, next, process) == hook;
    });
    return has_one;
}

// Timers and mail keep their version, so a hook may be for any module that has run.
void find_idle_message_hooks(const DeployPlan& plan, Lines& lines) {
    for (std::size_t place = 0; place < plan.next.message_hooks().size(); ++place) {
        const MessageHook& hook = plan.next.message_hooks()[place];
        const std::string& name = plan.next.type(hook.earlier).name;
        const auto accepts_either = [&](const Process& process) {
            return find_accepted(process, name) != nullptr || find_accepted(process, hook.later.name) != nullptr;
        };
        const auto is_for = [&](ByteView module) { return has_message_for_hook(Schema(module), plan.next, place); };
        if (is_dropped(plan.drops, name) || !is_new_hook(plan, hook) ||
            std::ranges::none_of(plan.running.processes(), accepts_either) ||
            has_message_for_hook(plan.running, plan.next, place) || std::ranges::any_of(plan.ran, is_for))
            continue;
        const bool is_alike = identical(plan.next, hook.earlier, plan.next, hook.later.type);
        lines.push_back(fmt::format(
            "the hook from {0} to {1} would not run, because {2}, or pass the hook by with --drop {0}", name,
            hook.later.name,
            is_alike ? "both are stored alike. Rename the field whose meaning changed"
                     : "no module of this cluster has had such a message. Copy the running struct exactly"));
    }
}

void check_unwritten_messages(const DeployPlan& plan, const Process& earlier, const Process& process, Lines& lines) {
    const auto check = [&](const Message& sent, const Message* later) {
        if (later == nullptr || !plan.running.may_send(sent)) return;
        for (const Difference& one :
             unwritten_differences(plan.running, sent.type, plan.next, later->type, plan.drops)) {
            if (one.effect != Difference::Effect::loss) continue;
            add_once(lines, fmt::format("{}, and the running module may still send {} or set it as a timer. Carry it "
                                        "over with a hook, or allow the loss with --drop {}",
                                        one.text, sent.name, one.field.empty() ? sent.name : one.field));
        }
    };
    for_each_unhooked_message(plan.running, earlier, plan.next, process, plan.drops, check);
}

// A process that has switched may ask one that has not, and so get a reply that only clients have had so far.
void check_early_replies(const DeployPlan& plan, const Process& process, Lines& lines) {
    const Process* const earlier = plan.running.find_process(process.name);
    for (const Message& sent : plan.running.messages()) {
        const Message* const later = find_accepted(process, sent.name);
        if (later == nullptr || !plan.running.may_send(sent) || is_dropped(plan.drops, sent.name) ||
            (earlier != nullptr && find_accepted(*earlier, sent.name) != nullptr) ||
            find_message_hook(plan.running, sent, plan.next, process))
            continue;
        std::vector<Difference> found = differences(plan.running, sent.type, plan.next, later->type, plan.drops);
        std::ranges::copy(unwritten_differences(plan.running, sent.type, plan.next, later->type, plan.drops),
                          std::back_inserter(found));
        for (const Difference& one : found) {
            if (one.effect < Difference::Effect::loss) continue;
            add_once(lines, fmt::format("{}, and \"{}\" may get the running module's {} as a reply during the deploy. "
                                        "Carry it over with a hook, or allow the loss with --drop {}",
                                        one.text, process.name, sent.name, one.field.empty() ? sent.name : one.field));
        }
    }
}

// A table has its defaults until it is set, and cannot be set until it is deployed.
void check_unset_tables(const DeployPlan& plan, Lines& lines) {
    for (const Table& table : plan.next.tables()) {
        const Table* const earlier = plan.running.find_table(table.name);
        if (has_default(plan.next, table.value.type) || is_dropped(plan.drops, table.name) ||
            (earlier != nullptr && !has_default(plan.running, earlier->value.type)))
            continue;
        lines.push_back(
            fmt::format("the table {0} has a field with no default, so its readers would park until it is set. Make "
                        "that field optional, or deploy with --drop {0} and set the table before anything reads it",
                        table.name));
    }
}

// A call stays open across deploys, and its answer is read as the module that then runs declares it.
void check_open_calls(const DeployPlan& plan, const Process& earlier, Lines& lines) {
    for (const auto& [name, request, reply] : plan.running.services()) {
        const bool is_retired = std::ranges::count(plan.next.services(), name, &Service::name) == 0 &&
                                std::ranges::count(plan.served, name) == 0;
        if (is_retired || find_accepted(earlier, reply.fingerprint) == nullptr ||
            plan.next.find_service(name, request.name) != nullptr || is_dropped(plan.drops, request.name) ||
            is_dropped(plan.drops, reply.name))
            continue;
        add_once(lines, fmt::format("the module does not declare {1} for the service {0}, and such a call may still be "
                                    "open. Keep that declaration, or allow the loss of their answers with --drop {1}",
                                    name, request.name));
    }
}

// An ask ends in the handler for its purpose. A plain handler of that message, which is all that TypeScript can have,
// would miss the reply, and take the timeout for a message.
void check_open_asks(const DeployPlan& plan, const Process& earlier, const Process& process, Lines& lines) {
    const auto is_purpose = [](const Schema& schema, const Process& of, const Message& message) {
        return std::ranges::count(schema.rules(of).purposes, message.fingerprint) != 0;
    };
    for_each_unhooked_message(
        plan.running, earlier, plan.next, process, plan.drops, [&](const Message& sent, const Message* later) {
            if (later == nullptr || !is_purpose(plan.running, earlier, sent) || !plan.running.may_send(sent) ||
                is_purpose(plan.next, process, *later))
                return;
            add_once(lines, fmt::format("\"{0}\" can no longer end an ask whose purpose is {1}, and the running module "
                                        "may still make one. First deploy a module that makes none, and let the open "
                                        "ones end, or allow their loss with --drop {1}",
                                        process.name, sent.name));
        });
}

}  // namespace

Problem check_precautions(const DeployPlan& plan) {
    Lines lines;
    // The hooks of a module that has run before were written for that time.
    const bool is_rollback = std::ranges::count(plan.ran, ByteView(plan.next.encoded())) != 0;
    for_each_shared_type(plan.running, plan.next, [&](const Process& earlier, const Process& process) {
        if (!is_rollback) find_idle_state_hooks(plan, earlier, process, lines);
        check_unwritten_messages(plan, earlier, process, lines);
        check_open_calls(plan, earlier, lines);
        check_open_asks(plan, earlier, process, lines);
    });
    for (const Process& process : plan.next.processes()) check_early_replies(plan, process, lines);
    if (!is_rollback) find_idle_message_hooks(plan, lines);
    check_unset_tables(plan, lines);
    if (const Problem replaced = check_handlers_replaced_by_receives(plan)) lines.push_back(*replaced);
    if (const Problem resets = check_resets_of_shared_objects(plan)) lines.push_back(*resets);
    if (const Problem resets = check_resets_of_held_messages(plan)) lines.push_back(*resets);
    if (const Problem added = is_rollback ? std::nullopt : check_added_shared_objects(plan)) lines.push_back(*added);
    return problem_of(lines);
}

}  // namespace tandem::schema
