#include "runtime/deploy/versions.hpp"

#include <fmt/format.h>

#include <ranges>

#include "base/rare.hpp"
#include "module/schema/evolution.hpp"

namespace tandem::runtime {

const Program* program_knowing(const ShardState& shard, Programs& programs, std::uint32_t fingerprint) {
    for (const ModuleHash hash : shard.ran | std::views::reverse) {
        const Program& program = programs.get(hash);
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

schema::Problem convert_message(Turn& turn, const ProcessType& type, ByteView message) {
    TANDEM_RARE("message of another version");
    const Program* const from = program_knowing(turn.shard, turn.workspace.programs, schema::fingerprint_in(message));
    if (from == nullptr) {
        return fmt::format("no module that has run here has a message with the fingerprint {:08x}",
                           schema::fingerprint_in(message));
    }
    Buffer& converted = turn.workspace.converted;
    converted.clear();
    return schema::transcode_message(from->schema(), message, type.program->schema(), *type.description, converted);
}

}  // namespace tandem::runtime
