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

void Event::note_sent(TypeId type, std::string_view to) {
    if (to != std::string_view(node_->self.data, node_->self.size)) return;
    const ProcessPlan& plan = *class_->plan;
    const auto has_no_handler = [&](TypeId each) {
        return std::ranges::count(plan.handlers, each, &Method::takes) == 0;
    };
    if (std::ranges::none_of(plan.receives, has_no_handler)) return;
    const auto begins_async_handler = [&](const Method& each) { return each.is_async && each.takes == type; };
    // A plain handler may stand between one round and the next.
    hands_over_ |=
        is_in_async_handler() || flows().is_handing_over() || std::ranges::any_of(plan.handlers, begins_async_handler);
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

void Event::account_for_kept_messages(bool expected_messages) {
    if (hands_over_ && !has_exited_) hand_over();
    if (!has_exited_ && (!expected_messages || flows().expects_messages())) return;
    for (const auto& [name, count] : flows().leave_kept_over()) {
        log(name + (count == 1 ? "" : " (" + std::to_string(count) + " of them)") + " was refused after all: " +
            (has_exited_ ? "the process has exited" : "the handlers that waited when it came have ended") +
            ", and no handler received it");
    }
}

}  // namespace tandem::script
