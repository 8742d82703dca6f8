// For stories that define their own versions of a module, each with the process type "p".
#pragma once

#include "runtime/fixture.hpp"

namespace tandem::rig {

template <void (*Define)(Types&)>
ModuleHash version() {
    static const ModuleHash hash = add_test_module(&module_entry<Define>);
    return hash;
}

template <class Process, class... Messages>
void plain(Types& types) {
    types.process<Process, Messages...>("p", ignoring<Late<Messages>...>);
}

template <class Process, class Earlier, class... Messages>
void hooked(Types& types) {
    types.process<Process, Messages...>("p").template upgrade_from<Earlier>();
}

class Versions : public Story {
protected:
    using Drops = std::vector<std::string>;

    // The first refusal, or else nothing.
    std::string check(ModuleHash module, const Drops& drops = {}) {
        for (ShardId shard = 0; shard < shard_count; ++shard) {
            const answer::Any answer = rig.ask(shard, request::Check{module, drops});
            if (!is<answer::Modules>(answer)) return refusal(answer);
        }
        return "";
    }
    void prepare(ModuleHash module, const Drops& drops = {}) {
        ++deploys;
        for (ShardId shard = 0; shard < shard_count; ++shard) rig.ask(shard, request::Prepare{module, deploys, drops});
    }
    std::string deploy(ModuleHash module, const Drops& drops = {}) {
        if (std::string refused = check(module, drops); !refused.empty()) return refused;
        prepare(module, drops);
        for (ShardId shard = 0; shard < shard_count; ++shard) rig.ask(shard, request::Switch{module, deploys});
        return "";
    }

    std::uint64_t deploys = 0;
    const std::string p = name_on(0, 0, "p");
    const std::string q = name_on(1, 0, "p");
};

}  // namespace tandem::rig
