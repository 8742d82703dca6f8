// How an event brings a process or a table into the engine, and takes a process out again.
#include "script/event.hpp"

namespace tandem::script {

void Event::attend(const Class& its_class, State& state) {
    class_ = &its_class;
    state_ = &state;
    open_stores(state);
}

Objects& Event::objects() {
    if (!objects_) objects_.emplace(program_, engine_, *state_, program_.layouts.at(state_->type), objects_of_tables_);
    return *objects_;
}

std::size_t Event::open_stores(State& state, bool is_of_table) {
    const std::size_t first = stores_.size();
    for (Store& store : state.stores) {
        const bool is_declared = stores_.size() - first < program_.count_declared_stores(state);
        stores_.push_back({&store, is_of_table, is_declared && !is_of_table});
    }
    return first;
}

void Event::define_stores(Value object, const State& state, std::size_t first_store) {
    const std::size_t fields = state.field_count(program_.shapes);
    for (std::size_t place = 0; place < program_.count_declared_stores(state); ++place) {
        const Value is_of_table = tagged(engine_tag_bool, stores_[first_store + place].is_of_table ? 1 : 0);
        engine_(tandem_engine_define, object, program_.shapes.field_names[state.type][fields + place],
                engine_.call(program_.open_store, undefined, tagged(engine_tag_int, first_store + place), is_of_table));
    }
}

Value Event::read_process(State& state, std::size_t first_store, const Class* its_class) {
    const Value object = engine_(tandem_engine_new_object, its_class == nullptr ? undefined : its_class->prototype);
    if (its_class != nullptr) engine_(tandem_engine_copy_brands, object, its_class->sample);
    objects().read_plain_fields(object);
    define_stores(object, state, first_store);
    // This only gives the error of an undeclared field its line. It would also keep a deleted field from coming back.
    if (its_class == nullptr || !program_.plan.deletes_properties) engine_(tandem_engine_prevent_extensions, object);
    return object;
}

Value Event::read_table(State& table) {
    const Shapes& shapes = program_.shapes;
    const Value object = engine_(tandem_engine_new_object, undefined);
    ValueReader reader(shapes, table.fields, engine_);
    Misfit::within(
        [&] { return shapes[table.type].type.name; },
        [&] { reader.read_fields(table.type, table.field_count(shapes), object, /*omits_undefined=*/true); });
    define_stores(object, table, open_stores(table, /*is_of_table=*/true));
    return object;
}

std::vector<Store*> Event::close_stores(State& state, Value object) {
    const Shapes& shapes = program_.shapes;
    std::vector<Store*> sources;
    for (std::size_t place = 0; place < program_.count_declared_stores(state); ++place) {
        const Value field = engine_.get(object, shapes.field_names[state.type][state.field_count(shapes) + place]);
        const Value number = engine_.call(program_.close_store, undefined, field);
        Store& own = state.stores[place];
        if (number == undefined) {  // It is a new Store.
            objects().clear(own);
            continue;
        }
        const auto given = static_cast<std::size_t>(engine_.number_of(number));
        const OpenStore& open = stores_.at(given);
        if (open.store == &own) continue;
        const bool is_of_earlier_state = given >= state.stores.size() && !open.is_of_table;
        if (!is_of_earlier_state || !shapes.are_alike(open.store->type, own.type)) {
            throw Trap(shapes[state.type].type.name + "." + *own.name +
                       " was given another Store. Only a hook may do that, with an earlier Store of the same type");
        }
        sources.resize(place + 1);
        sources[place] = open.store;
    }
    return sources;
}

void Event::take_state(State& state, Value object) {
    close_stores(state, object);
    objects().survey(object);
    objects().save();
}

void Event::take_initial_state(const Class& its_class, State& state) {
    stores_.clear();
    attend(its_class, state);
    take_state(state, its_class.sample);
    objects_.reset();
}

void Event::copy_in_and_out(const Class& its_class, State& state, std::string_view purpose,
                            std::span<const std::string> units) {
    attend(its_class, state);
    run(purpose, [&] {
        const Value object = read_process(state, 0, &its_class);
        for (const std::string& unit : units) objects().read_unit(unit);
        take_state(state, object);
    });
}

void Event::upgrade(const Class& its_class, const Method& hook, State& earlier, State& state) {
    attend(its_class, state);
    const Layout& layout = program_.layouts.at(state.type);
    run(hook.place, [&] {
        const Value object = read_process(state, 0, &its_class);
        // Only the earlier state has anything more to load.
        objects_.emplace(program_, engine_, earlier, program_.layouts.at(earlier.type), objects_of_tables_);
        engine_.call(engine_.get(object, hook.name), object, read_process(earlier, open_stores(earlier), nullptr));
        settle_promises();
        objects().pass_to(state, layout, close_stores(state, object));
        objects().survey(object);
        objects().save();
        // A Store that was handed over has entries that the hook never read.
        for (const Store& store : std::span(state.stores).first(program_.count_declared_stores(state)))
            vet_entries(program_.shapes, state, store);
    });
    if (Store* const notes = program_.notes_of(state)) layout.require_same_meanings(NoteStore(*notes));
    if (!program_.has_flows(earlier)) return;
    const Store::Entries& flows = earlier.stores.back().entries;
    if (program_.has_flows(state)) {
        state.stores.back().entries = flows;
    } else if (!flows.empty() && FlowStore::is_handler_or_kept(flows.rbegin()->first.number)) {
        throw std::runtime_error("an async handler is waiting, and the class now has none");
    }
}

}  // namespace tandem::script
