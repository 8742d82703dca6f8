#include "runtime/deploy/versions.hpp"

#include <fmt/format.h>

#include <ranges>

#include "base/rare.hpp"
#include "runtime/execute/step.hpp"

namespace tandem::runtime {

const Program* program_knowing(const ShardState& shard, Programs& programs, std::uint32_t fingerprint) {
    for (const ModuleHash hash : shard.ran | std::views::reverse) {
        const Program& program = programs.described(hash);
        if (program.schema().find_message(fingerprint) != nullptr) return &program;
    }
    if (shard.prepared != nullptr && shard.prepared->schema().find_message(fingerprint) != nullptr) {
        return shard.prepared;
    }
    return nullptr;
}

std::string name_of_message(const ShardState& shard, Programs& programs, std::uint32_t fingerprint) {
    const Program* const program = program_knowing(shard, programs, fingerprint);
    if (program == nullptr) return fmt::format("a message of the unknown type {:08x}", fingerprint);
    return program->schema().find_message(fingerprint)->name;
}

namespace {

schema::Problem convert(Turn& turn, const ProcessType& type, ByteView message, const schema::Conversion& rules) {
    TANDEM_RARE("message of another version");
    const Program* const from = program_knowing(turn.shard, turn.workspace.programs, schema::fingerprint_in(message));
    if (from == nullptr) {
        return fmt::format("no module that has run here has a message with the fingerprint {:08x}",
                           schema::fingerprint_in(message));
    }
    Buffer& converted = turn.workspace.converted;
    converted.clear();
    const schema::Schema& to = type.program->schema();
    const schema::Message& sent = *from->schema().find_message(schema::fingerprint_in(message));
    const auto hook = schema::find_message_hook(from->schema(), sent, to, *type.description);
    if (!hook) return schema::transcode_message(from->schema(), message, to, *type.description, converted, rules);
    if (const event::Park* const park = turn.take_park({sent.name})) return park->reason;
    const RunningStep step(turn, sent.name, "its upgrade");
    return type.program->module().upgrade_message(*hook, message, converted);
}

}  // namespace

schema::Problem convert_message(Turn& turn, const ProcessType& type, ByteView message, const AllowedLoss& loss) {
    return convert(turn, type, message, loss.conversion());
}

schema::Problem convert_to_deliver(Turn& turn, const ProcessType& type, ByteView message) {
    const AllowedLoss& loss = turn.shard.losses.running;
    schema::Conversion rules = loss.conversion();
    schema::Problem problem = convert(turn, type, message, rules);
    if (!problem || may_lose_message(turn, message, loss) || has_hook(turn, type, message)) return problem;
    // The deploy may have been checked by 0.5.0, which told its operator that an integer keeps its number as an enum.
    rules.refuses_retyping = false;
    return convert(turn, type, message, rules);
}

bool has_hook(Turn& turn, const ProcessType& type, ByteView message) {
    const std::uint32_t fingerprint = schema::fingerprint_in(message);
    const Program* const from = program_knowing(turn.shard, turn.workspace.programs, fingerprint);
    return from != nullptr && schema::find_message_hook(from->schema(), *from->schema().find_message(fingerprint),
                                                        type.program->schema(), *type.description);
}

schema::Problem convert_input(Turn& turn, const ProcessType& type, ByteView message) {
    const Program* const from = program_knowing(turn.shard, turn.workspace.programs, schema::fingerprint_in(message));
    if (from == nullptr) return convert_message(turn, type, message, turn.shard.losses.running);
    turn.workspace.converted.clear();
    return schema::transcode_message(from->schema(), message, type.program->schema(), *type.description,
                                     turn.workspace.converted, {.removed = schema::Conversion::Removed::refused});
}

bool may_lose_message(Turn& turn, ByteView message, const AllowedLoss& loss) {
    return !loss.drops.empty() && schema::is_dropped(loss.drops, name_of_message(turn.shard, turn.workspace.programs,
                                                                                 schema::fingerprint_in(message)));
}

StrayReply judge_stray_reply(Turn& turn, ByteView asker, ByteView reply) {
    const ShardState& shard = turn.shard;
    const schema::Message* const sent = shard.program->schema().find_message(schema::fingerprint_in(reply));
    if (sent == nullptr || !is_process_name(asker)) return StrayReply::is_a_mistake;
    const auto is_accepted_in = [&](const Program& program) {
        const ProcessType* const type = program.type_of(asker);
        return type != nullptr && schema::find_accepted(*type->description, sent->name) != nullptr;
    };
    const auto is_converted_in = [&](const Program& program) {
        const ProcessType* const type = program.type_of(asker);
        return type != nullptr && type->has_sound_key(asker) && has_hook(turn, *type, reply);
    };
    if (shard.prepared != nullptr && turn.shard_of(asker) != shard.id &&
        (is_accepted_in(*shard.prepared) || is_converted_in(*shard.prepared)))
        return StrayReply::can_arrive;
    const auto was_accepted_in = [&](ModuleHash hash) {
        return is_accepted_in(turn.workspace.programs.described(hash));
    };
    // Newest first, since a module may have to be loaded for this.
    if (std::ranges::none_of(shard.ran | std::views::reverse, was_accepted_in)) return StrayReply::is_a_mistake;
    return is_converted_in(*shard.program) ? StrayReply::can_arrive : StrayReply::is_late;
}

schema::Problem check_decodable(Turn& turn, const ProcessType& type, ByteView message,
                                const std::optional<schema::Conversion>& rules) {
    const schema::Message& accepted = *schema::find_accepted(*type.description, schema::fingerprint_in(message));
    if (const event::Park* const park = turn.take_park({accepted.name})) return park->reason;
    const RunningStep step(turn, accepted.name, "being decoded");
    return type.program->module().check_message(accepted.type, message, rules);
}

schema::Problem vet_delivery(Turn& turn, const ProcessType& type, ByteView sent, ByteView accepted) {
    const ShardState& shard = turn.shard;
    if (!vets_on_delivery(shard, *type.find_accepted(accepted))) return std::nullopt;
    const schema::Conversion rules = rules_for_deploys(shard.losses.running.drops);
    const schema::Problem problem = check_decodable(turn, type, accepted, rules);
    if (!problem) return std::nullopt;
    // If every module that can have saved it reads it so, no deploy is to blame, and the check lets it pass too.
    const auto reads_otherwise = [&](ModuleHash hash) {
        const ProcessType* const other = turn.workspace.programs.described(hash).type_of(type.name + '/');
        if (other == nullptr || other == &type || other->find_accepted(sent) == nullptr) return false;
        other->program->keep_code_for_good();  // Or each such message could load every module again.
        return check_decodable(turn, *other, sent, rules) != problem;
    };
    const bool is_misread = std::ranges::any_of(shard.ran, reads_otherwise) ||
                            (shard.prepared != nullptr && reads_otherwise(shard.prepared->hash()));
    return is_misread ? "the module would misread the message: " + *problem : schema::Problem();
}

}  // namespace tandem::runtime
