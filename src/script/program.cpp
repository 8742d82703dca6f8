#include "script/program.hpp"

#include "script/errors.hpp"
#include "script/event.hpp"

namespace tandem::script {
namespace {

void intern_names(Shapes& shapes, const Engine& engine) {
    shapes.field_names.assign(shapes.list.size(), {});
    shapes.usual_orders.assign(shapes.list.size(), {});
    shapes.tags.assign(shapes.list.size(), 0);
    for (TypeId type = 0; type < shapes.list.size(); ++type) {
        if (!shapes[type].tag.empty()) shapes.tags[type] = engine.name(shapes[type].tag);
        if (shapes[type].type.kind != Kind::structure) continue;
        for (const description::Part& field : shapes[type].type.parts)
            shapes.field_names[type].push_back(engine.name(field.name));
        shapes.usual_orders[type] = {engine, shapes.field_names[type], shapes[type].key_order};
    }
}

void find_classes(Program& program, Event& loading, const Engine& engine) {
    program.classes.clear();
    for (const ProcessPlan& plan : program.plan.processes) {
        const Value constructor = engine.item(engine.get(program.runtime, "classes"), program.classes.size());
        Class& found = program.classes.emplace_back(
            Class{&plan, engine.get(constructor, "prototype"), undefined, {}, State(program.shapes, plan.state)});
        for (const Method& handler : plan.handlers)
            found.handlers.push_back(engine.get(handler.is_async ? constructor : found.prototype, handler.name));
        found.sample = engine.call(engine.get(program.runtime, "create"), undefined, constructor);
        // The compiler refuses those that it sees, which a mixin's or a package's need not be.
        if (const EngineName field = engine(tandem_engine_private_field_of, found.sample))
            throw Trap(plan.name + " has the field " + name_of(engine, field) + ", which cannot be stored");
        loading.take_initial_state(found, found.initial);
    }
}

void load(Program& program, Machine& machine) {
    const Engine engine(machine);
    machine.initialize();
    program.image.stack_pointer = machine.raw()->stack_pointer;
    program.variables = {};
    program.constants = {};
    Event loading(program, machine);
    loading.run("the module's top level", [&] {
        engine(tandem_engine_start);
        intern_names(program.shapes, engine);
        const std::string& code = program.plan.code;
        const EngineAddress source = engine.copy_in({code.c_str(), code.size() + 1});
        const Value main = Engine::checked(engine(tandem_engine_evaluate, source, code.size()));
        program.runtime = engine.call(main, undefined, loading.make_host());
        program.context = engine.get(program.runtime, "context");
        program.open_store = engine.get(program.runtime, "openStore");
        program.close_store = engine.get(program.runtime, "closeStore");
        program.to_bigint = engine.get(program.runtime, "toBigint");
        program.start_flow = engine.get(program.runtime, "startFlow");
        program.resume_flow = engine.get(program.runtime, "resumeFlow");
        loading.settle_promises();
        program.variables.add(engine, program.runtime, [&](std::uint32_t line) {
            const File* const file = program.file_at(line);
            return file != nullptr && file->is_scratch;
        });
        program.constants.add_all(engine, engine.get(program.runtime, "variables"),
                                  engine.get(program.runtime, "roots"), [&](std::uint32_t line) {
                                      const File* const file = program.file_at(line);
                                      return file != nullptr && !file->package.empty();
                                  });
    });
    // A constructor runs once for all of its class's processes, so it must not count them either.
    loading.run("a constructor", [&] {
        find_classes(program, loading, engine);
        loading.settle_promises();
    });
    program.end_of_image = engine(tandem_engine_settle);
    program.image = machine.take_image(program.end_of_image);
    program.variables.guard_in(program.image);
}

}  // namespace

Program::Program(std::string_view encoded_plan) {
    if (!decode_value(encoded_plan, plan)) throw Malformed();
    shapes.list = std::move(plan.shapes);
    has_packages = std::ranges::any_of(plan.files, [](const File& file) { return file.hash != 0; });
    fingerprints.resize(shapes.list.size());
    for (const ProcessPlan& process : plan.processes) {
        layouts.try_emplace(process.state, shapes, plan.own, process.state);
        for (const Method& hook : process.hooks) layouts.try_emplace(hook.takes, shapes, plan.own, hook.takes);
    }
    constexpr std::size_t for_the_engine_itself = 1 << 20;
    constexpr std::size_t for_each_byte_of_code = 8;
    Machine::borrow(for_the_engine_itself + for_each_byte_of_code * plan.code.size(),
                    [&](Machine& machine) { load(*this, machine); });
    plan.code = std::string();
}

bool Program::load_state(State& state, std::string_view saved) const {
    state.load(shapes, saved);
    Store* const notes = notes_of(state);
    if (notes == nullptr) return false;
    // A deploy may have dropped them.
    if (!has_flows(state) || state.stores.back().entries.empty()) NoteStore(*notes).forget_handlers();
    return layouts.at(state.type).adopt(state, *notes, saved);
}

const Origin* Program::origin_at(std::uint32_t line, std::uint32_t column) const {
    const auto next = std::ranges::upper_bound(plan.origins, std::pair(line, column), {},
                                               [](const Origin& each) { return std::pair(each.line, each.column); });
    return next == plan.origins.begin() ? nullptr : &next[-1];
}

const File* Program::file_at(std::uint32_t line) const {
    const Origin* const origin = origin_at(line, UINT32_MAX);
    return origin == nullptr ? nullptr : &plan.files[origin->file];
}

}  // namespace tandem::script
