// A TypeScript program that has been loaded: the image of the engine's memory, and the places in it that an event
// needs. It never changes afterwards.
#pragma once

#include "script/state.hpp"

namespace tandem::script {

struct Class {
    const ProcessPlan* plan = nullptr;
    Value prototype = undefined;
    std::vector<Value> handlers;  // As in the plan. A hook is rare, and is looked up by its name.
    State initial;
};

// Memory that a module's variable holds, and that freezing an object cannot protect.
struct Guarded {
    EngineAddress address = 0;
    std::uint32_t size = 0;
    std::string variable;
};

struct Program {
    // Runs the program's top level. Throws std::runtime_error, with the file and line, if that fails.
    explicit Program(std::string_view encoded_plan);
    Program(const Program&) = delete;
    Program& operator=(const Program&) = delete;
    ~Program() = default;

    [[nodiscard]] bool has_flows(const State& state) const {
        return !state.stores.empty() && state.stores.back().type == plan.own.flows;
    }

    Plan plan;  // Without its shapes, and its code.
    Shapes shapes;
    std::vector<std::uint32_t> fingerprints;  // For each type that is a message or a table.
    std::vector<Class> classes;
    std::vector<Guarded> guarded;
    Image image;

    // What runtime/main.ts returns, and some of its members.
    Value runtime = undefined;
    Value context = undefined;
    Value open_store = undefined;
    Value close_store = undefined;
    Value start_flow = undefined;
    Value resume_flow = undefined;
};

}  // namespace tandem::script
