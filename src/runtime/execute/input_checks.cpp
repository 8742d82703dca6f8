#include "runtime/execute/input_checks.hpp"

#include <fmt/format.h>

#include "runtime/deploy/deploy.hpp"
#include "runtime/deploy/versions.hpp"
#include "runtime/execute/delivery.hpp"

namespace tandem::runtime {

schema::Problem check_name(const Turn& turn, std::string_view name) {
    constexpr std::size_t longest_name = limits::kib;
    if (name.size() > longest_name || !is_process_name(name)) return explain_bad_name(nullptr, {});
    if (turn.shard_of(name) != turn.shard.id) return fmt::format("{} is not on shard {}", name, turn.shard.id);
    return std::nullopt;
}

schema::Problem check_input(Turn& turn, const request::Input& input) {
    if (schema::Problem problem = check_name(turn, input.process)) return problem;
    const ProcessType* const type = turn.shard.type_of(input.process);
    if (type == nullptr) return explain_bad_name(turn.shard.program, input.process);
    if (input.message.size() > limits::message_bytes) return "the message is over the limit of 1 MiB";
    if (type->find_accepted(input.message) == nullptr) return convert_input(turn, *type, input.message);
    return schema::validate_input(type->program->schema(), *type->description, input.message);
}

}  // namespace tandem::runtime
