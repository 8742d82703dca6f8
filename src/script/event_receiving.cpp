// What an event does with the messages of `ctx.receive`. flow_store.hpp has the rules.
#include <tandem/asking.hpp>

#include "module/schema/waits.hpp"
#include "script/event.hpp"

namespace tandem::script {

bool Event::receive(TypeId type, std::string_view body, bool has_handler) {
    const std::optional<std::int64_t> flow = flows().find_receiver(program_.shapes[type].type.name);
    if (!flow && has_handler) return false;
    run("an async handler", [&] {
        const Value message = read_with_type(type, body);
        const Value process = tagged(engine_tag_int, class_ - program_.classes.data());
        latest_message_ = Written();
        engine_.call(engine_.get(program_.runtime, "receiveInFlow"), undefined, process,
                     flow ? engine_.number(static_cast<double>(*flow)) : undefined, message);
    });
    return true;
}

bool Event::can_keep_messages() const {
    const ProcessPlan& plan = *class_->plan;
    return std::ranges::any_of(
        plan.receives, [&](TypeId type) { return std::ranges::count(plan.handlers, type, &Method::takes) == 0; });
}

bool Event::begins_async_handler(TypeId type) const {
    return std::ranges::any_of(class_->plan->handlers,
                               [&](const Method& each) { return each.is_async && each.takes == type; });
}

void Event::note_sent(TypeId type, std::string_view to) {
    if (to != std::string_view(node_->self.data, node_->self.size) || !can_keep_messages()) return;
    // A plain handler may stand between one round and the next.
    if (is_in_async_handler() || flows().is_handing_over() || begins_async_handler(type))
        successor_ = Successor::by_message;
}

void Event::note_timer(TypeId type, std::int64_t delay_us) {
    if (is_in_async_handler() && begins_async_handler(type) && can_keep_messages())
        successor_ = std::max(successor_, delay_us == 0 ? Successor::by_due_timer : Successor::by_later_timer);
}

// The process's messages to itself keep their order, so one more of them tells when the others have been handled.
void Event::hand_over() {
    const schema::AwaitEnded end{FlowStore::key_of_hand_over, flows().next_hand_over(node_->now_us)};
    const std::uint32_t fingerprint = program_.fingerprints[program_.plan.own.awaited];
    const std::string message =
        std::string(reinterpret_cast<const char*>(&fingerprint), sizeof fingerprint) + encode_value(end);
    if (const abi::Refusal refusal = node_->calls->send(node_, node_->self, {message.data(), message.size()}))
        throw std::runtime_error(refusal);
    flows().begin_hand_over(end.call);
}

bool Event::ends_hand_over(std::uint32_t fingerprint, std::string_view body) {
    const OwnTypes& own = program_.plan.own;
    if (fingerprint == program_.fingerprints[own.undelivered]) {  // It has come back, since that life had ended.
        Undelivered returned;
        return decode_value(body, returned) && returned.type == program_.shapes[own.awaited].type.name;
    }
    schema::AwaitEnded end;
    if (fingerprint != program_.fingerprints[own.awaited] || !decode_value(body, end)) return false;
    if (end.flow == FlowStore::key_of_hand_over) flows().end_hand_over(end.call);
    return end.flow == FlowStore::key_of_hand_over;
}

// With no handler waiting, messages are kept only for a later timer's round, or by a module of 0.7.0.
void Event::begin_round() {
    if (is_from_itself()) {
        flows().end_hand_over(FlowStore::hand_over_by_timer);
    } else if (!flows().expects_messages()) {
        leave_kept_over();
    }
}

void Event::account_for_kept_messages(bool expected_messages) {
    if (!has_exited_) {
        if (successor_ == Successor::by_message) hand_over();
        if (successor_ == Successor::by_due_timer) flows().begin_hand_over(FlowStore::hand_over_by_timer);
        if (successor_ == Successor::by_later_timer || !expected_messages || flows().expects_messages()) return;
    }
    leave_kept_over();
}

void Event::leave_kept_over() {
    for (const auto& [name, count] : flows().leave_kept_over()) {
        log(name + (count == 1 ? "" : " (" + std::to_string(count) + " of them)") + " was refused after all: " +
            (has_exited_ ? "the process has exited" : "the handlers that waited when it came have ended") +
            ", and no handler received it");
    }
}

}  // namespace tandem::script
