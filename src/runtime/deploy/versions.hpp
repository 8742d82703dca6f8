// Messages outlive the module that sent them, in mail, timers and parcels. These look in every module that a shard has
// run or prepared.
#pragma once

#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

// A client's input or table must arrive whole.
inline schema::Conversion rules_for_clients() {
    return {.origin = schema::Origin::client, .vets = true};
}

// So must a message or a table that a new module takes over, but for the deploy's drops.
inline schema::Conversion rules_for_deploys(schema::Drops drops) {
    return {.drops = drops, .vets = true};
}

// The module that knows this version of a message, or null.
const Program* program_knowing(const ShardState& shard, Programs& programs, std::uint32_t fingerprint);
// The name of the message's type.
std::string name_of_message(const ShardState& shard, Programs& programs, std::uint32_t fingerprint);

// Puts the message, which `type` does not accept as it is, into the workspace in the version that `type` does accept.
// It takes a step if the message has an upgrade hook.
[[nodiscard]] schema::Problem convert_message(Turn& turn, const ProcessType& type, ByteView message,
                                              const AllowedLoss& loss);
// The same under the running module, for a message that is being delivered.
[[nodiscard]] schema::Problem convert_to_deliver(Turn& turn, const ProcessType& type, ByteView message);
// Whether that goes through a hook.
[[nodiscard]] bool has_hook(Turn& turn, const ProcessType& type, ByteView message);
// As `convert_message` by a gateway's rules, so that an input which was held up is not applied after its repeat has
// been refused.
[[nodiscard]] schema::Problem convert_input(Turn& turn, const ProcessType& type, ByteView message);
// Whether the message is to be discarded if it cannot be converted.
bool may_lose_message(Turn& turn, ByteView message, const AllowedLoss& loss);

// Of a reply that the running module's asker does not accept. The question may have come from another module, whose
// asker did: from the prepared one, on a shard that has switched, or from any earlier one, since a reply can be
// deferred. It can arrive in the first case, or if the asker has a hook for it.
enum class StrayReply : std::uint8_t { is_a_mistake, can_arrive, is_late };
[[nodiscard]] StrayReply judge_stray_reply(Turn& turn, ByteView asker, ByteView reply);

// Whether the module can decode a message that `type` accepts as it is. A step, since SavedAs::load is user code. With
// `rules`, it must also lose nothing that they do not allow.
[[nodiscard]] schema::Problem check_decodable(Turn& turn, const ProcessType& type, ByteView message,
                                              const std::optional<schema::Conversion>& rules);

// A message does not say which module saved it, and its fingerprint does not cover a SavedAs::load or a map's order.
// So once a shard knows of two modules, each message that has either is vetted as it is delivered.
inline bool vets_on_delivery(const ShardState& shard, const ProcessType::Accepted& accepted) {
    return accepted.may_arrive_changed && (shard.ran.size() > 1 || shard.prepared != nullptr);
}
// Why the handler would not get what was `sent`, which is `accepted` in the version of `type`. It may take steps.
[[nodiscard]] schema::Problem vet_delivery(Turn& turn, const ProcessType& type, ByteView sent, ByteView accepted);

}  // namespace tandem::runtime
