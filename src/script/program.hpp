// A TypeScript program that has been loaded: the image of the engine's memory, and the places in it that an event
// needs. It never changes afterwards.
#pragma once

#include "script/state.hpp"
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

    // Null unless it has that field.
    [[nodiscard]] Store* key_orders_of(State& state) const {
        const auto found = std::ranges::find(state.stores, plan.own.key_orders, &Store::type);
        return found == state.stores.end() ? nullptr : &*found;
    }

    // Tandem's own come after them.
    [[nodiscard]] std::size_t count_declared_stores(State& state) const {
        return state.stores.size() - (has_flows(state) ? 1 : 0) - (key_orders_of(state) != nullptr ? 1 : 0);
    }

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

    // What runtime/main.ts returns, and some of its members.
    Value runtime = undefined;
    Value context = undefined;
    Value open_store = undefined;
    Value close_store = undefined;
    Value is_unseen_field = undefined;
    Value start_flow = undefined;
    Value resume_flow = undefined;
};

}  // namespace tandem::script
