// A TypeScript program that has been loaded: the image of the engine's memory, and the places in it that an event
// needs. It never changes afterwards.
#pragma once

#include "script/constants.hpp"
#include "script/layout.hpp"
#include "script/watch.hpp"

namespace tandem::script {

struct Class {
    const ProcessPlan* plan = nullptr;
    Value prototype = undefined;
    Value sample = undefined;     // What its constructor made.
    std::vector<Value> handlers;  // As in the plan. A hook is rare, and is looked up by its name.
    State initial;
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

    [[nodiscard]] bool is_notes(const Store& store) const {
        return store.type == plan.own.notes || store.type == plan.own.key_orders;
    }

    // Null unless it has that field.
    [[nodiscard]] Store* notes_of(State& state) const {
        const std::size_t place = count_declared_stores(state);
        return place < state.stores.size() && is_notes(state.stores[place]) ? &state.stores[place] : nullptr;
    }

    // Tandem's own come after them.
    [[nodiscard]] std::size_t count_declared_stores(const State& state) const {
        const std::size_t count = state.stores.size() - (has_flows(state) ? 1 : 0);
        return count > 0 && is_notes(state.stores[count - 1]) ? count - 1 : count;
    }

    // A process, a table or the state that a hook takes. It throws as Layout::adopt does, and Malformed.
    // Returns whether its notes may have been written for another type.
    bool load_state(State& state, std::string_view saved) const;

    // Of a place in the bundle. Null for what the bundler has put before all files.
    [[nodiscard]] const Origin* origin_at(std::uint32_t line, std::uint32_t column) const;
    [[nodiscard]] const File* file_at(std::uint32_t line) const;

    Plan plan;  // Without its shapes, and its code.
    Shapes shapes;
    bool has_packages = false;                // Some file has a hash.
    std::vector<std::uint32_t> fingerprints;  // For each type that is a message or a table.
    std::vector<Class> classes;
    Watch variables;  // All in the image that an event can reach, and must not change.
    Image image;
    Constants constants;
    std::map<TypeId, Layout> layouts;  // For each class, and each state that a hook takes.
    EngineAddress end_of_image = 0;

    // What runtime/main.ts returns, and some of its members.
    Value runtime = undefined;
    Value context = undefined;
    Value open_store = undefined;
    Value close_store = undefined;
    Value to_bigint = undefined;
    Value start_flow = undefined;
    Value resume_flow = undefined;
};

}  // namespace tandem::script
