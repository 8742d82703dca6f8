// Loading. objects_saving.cpp has the rest.
#include "script/objects.hpp"

#include "script/program.hpp"

namespace tandem::script {
namespace {

constexpr std::size_t fuel_for_an_id = 60;

}  // namespace

Objects::Objects(const Program& program, const Engine& engine, State& state, const Layout& layout,
                 const TableObjects& of_tables)
    : program_(program), engine_(engine), of_tables_(of_tables) {
    bind(state, layout);
}

void Objects::bind(State& state, const Layout& layout) {
    state_ = &state;
    layout_ = &layout;
    Store* const notes = program_.notes_of(state);
    notes_ = NoteStore(notes == nullptr ? no_notes_ : *notes);
    has_stale_copies_ = notes_.has_stale_copies();
    earlier_orders_.clear();
    for (auto& [type, places] : layout.earlier_orders(notes_))
        earlier_orders_.try_emplace(type, engine_, program_.shapes.field_names[type], std::move(places));
}

const UsualOrder& Objects::usual_order(TypeId type) const {
    const auto earlier = earlier_orders_.find(type);
    return earlier == earlier_orders_.end() ? program_.shapes.usual_orders[type] : earlier->second;
}

// While a hook runs, the Stores of the later state have no notes yet, and may have the names of earlier ones.
std::string Objects::name_of(const Store& store, const StoreKey& key) const {
    return NoteStore::unit_name(state_->find_store(*store.name) == &store ? *store.name : "~" + *store.name, key);
}

std::vector<std::string> Objects::unloaded_units_of(ObjectId id) const {
    std::vector<std::string> units;
    std::ignore = notes_.any_unit_of(id, [&](std::string_view unit) {
        if (!loaded_.contains(unit)) units.emplace_back(unit);
        return false;
    });
    return units;
}

bool Objects::lies_elsewhere(ObjectId id) const {
    return notes_.any_unit_of(id, [&](std::string_view unit) { return !loaded_.contains(unit); });
}

void Objects::read_plain_fields(Value process) {
    const Shapes& shapes = program_.shapes;
    Notes notes(notes_.find(NoteStore::plain_fields));
    had_plain_notes_ = !notes.paths.empty();
    ValueReader reader(shapes, state_->fields, engine_, notes.start(), this);
    Misfit::within([&] { return shapes[state_->type].type.name; },
                   [&] { reader.read_fields(state_->type, state_->field_count(shapes), process); });
    settle();
}

void Objects::read_unit(const std::string& name) {
    load(name);
    settle();
}

// Null if there is no such unit.
const Objects::Unit* Objects::load(const std::string& name) {
    if (const auto found = loaded_.find(name); found != loaded_.end()) return &found->second;
    const auto add = [&](const Unit& unit) {
        const Unit* const added = &loaded_.try_emplace(name, unit).first->second;
        if (process_ != undefined) unsurveyed_.push_back(added);
        return added;
    };
    Notes notes(notes_.find(name));
    if (NoteStore::store_of(name) == NoteStore::untyped) {
        if (notes.paths.empty()) return nullptr;
        const Value holder = engine_(tandem_engine_new_object, undefined);
        add_untyped_fields(notes.paths[""].extras.at(0), holder);
        return add({nullptr, {}, holder});
    }
    Store* const store = state_->find_store(NoteStore::store_of(name));
    if (store == nullptr) return nullptr;
    const auto entry = store->entries.find(NoteStore::key_of(name, has_text_keys(program_.shapes, *store)));
    if (entry == store->entries.end()) return nullptr;
    const Value value = ValueReader(program_.shapes, entry->second, engine_, notes.start(), this)
                            .read_whole(program_.shapes[store->type].type.parts[1].type);
    return add({store, entry->first, value, !notes.paths.empty()});
}

Value Objects::get(Store& store, const StoreKey& key) {
    const TypeId type = program_.shapes[store.type].type.parts[1].type;
    const bool is_plain = !can_hold_objects(program_.shapes, type);
    if (const Unit* const unit = is_plain ? nullptr : load(name_of(store, key))) {
        settle();
        return engine_.keep(unit->value);
    }
    const auto entry = store.entries.find(key);
    return entry == store.entries.end() ? undefined
                                        : ValueReader(program_.shapes, entry->second, engine_).read_whole(type);
}

void Objects::set(Store& store, const StoreKey& key, Value value) {
    if (!can_hold_objects(program_.shapes, program_.shapes[store.type].type.parts[1].type))
        return void(write({&store, key, value}, /*takes_notes=*/false));
    std::string name = name_of(store, key);
    rescue(name);
    store.entries.try_emplace(key);
    loaded_.insert_or_assign(std::move(name), Unit{&store, key, engine_.keep(value)});
}

bool Objects::erase(Store& store, const StoreKey& key) {
    const std::string name = name_of(store, key);
    rescue(name);
    loaded_.erase(name);
    notes_.keep(name, {});
    return store.entries.erase(key) != 0;
}

void Objects::clear(Store& store) {
    constexpr std::size_t fuel_for_an_entry = 5;
    constexpr std::size_t fuel_for_a_unit = 150;
    constexpr std::size_t fuel_for_a_note = 7;
    const std::string name(NoteStore::store_of(name_of(store, {})));
    engine_.burn_ahead(fuel_for_an_entry * store.entries.size());
    const std::vector<std::string> noted = notes_.units_in(name);
    // One pass over all notes costs far less for each than finding a unit's own in the index.
    if (const std::size_t for_a_pass = fuel_for_a_note * notes_.entries().size();
        for_a_pass < fuel_for_a_unit * noted.size()) {
        engine_.burn_ahead(for_a_pass);
        for (const ObjectId id : notes_.held_or_stale()) {
            engine_.burn_ahead(fuel_for_an_id);
            for (const std::string& unit : unloaded_units_of(id)) {
                if (NoteStore::store_of(unit) == name) read_unit(unit);
            }
        }
        notes_.forget_store(name);
    } else {
        engine_.burn_ahead(fuel_for_a_unit * noted.size());
        for (const std::string& unit : noted) rescue(unit);
        for (const std::string& unit : noted) notes_.keep(unit, {});
    }
    std::erase_if(loaded_, [&](const auto& each) { return each.second.store == &store; });
    store.entries.clear();
}

// The unit is about to go, and may have the last copy of an object that a waiting handler has, or the only one that a
// deploy has converted.
void Objects::rescue(const std::string& name) {
    if ((!notes_.is_any_held() && !has_stale_copies_) || loaded_.contains(name)) return;
    const auto is_needed = [&](ObjectId id) { return notes_.is_held(id) || notes_.has_stale_copy(id); };
    if (std::ranges::any_of(ids_in(notes_.find(name)), is_needed)) read_unit(name);
}

Value Objects::list_loaded_entries() const {
    const Value list = engine_(tandem_engine_new_collection, engine_array);
    for (const auto& [name, unit] : loaded_) {
        if (unit.store == nullptr) continue;
        const bool is_text = has_text_keys(program_.shapes, *unit.store);
        const Value key =
            is_text ? engine_.string(unit.key.text) : engine_.number(static_cast<double>(unit.key.number));
        for (const Value part : {engine_.string(*unit.store->name), key, engine_.keep(unit.value)})
            engine_(tandem_engine_add, list, part, undefined);
    }
    return list;
}

NotesAtPath Objects::let_go(std::int64_t handler) {
    NotesAtPath held = notes_.let_go(handler);
    if (!notes_.has_loops()) return held;
    for (const PlacedId& each : held.ids) {
        if (const std::optional<Loop> loop = notes_.take_loop(each.id, handler)) own_loops_.emplace(each.id, *loop);
    }
    return held;
}

void Objects::take_back(const std::vector<PlacedId>& held, const std::vector<Value>* numbered) {
    for (const auto& [number, id] : held) {
        if (numbered != nullptr) know(id, {numbered->at(number), std::nullopt, /*is_empty=*/true});
    }
    // The survey makes these anew if they are still needed.
    for (const auto& [number, id] : held)
        load(NoteStore::unit_name(NoteStore::untyped, {static_cast<std::int64_t>(id), {}}));
}

Objects::Known& Objects::know(ObjectId id, const Known& known) {
    engine_.burn(fuel_for_an_id);
    ids_.emplace(engine_.keep(known.object), id);
    unsettled_.push_back(id);
    return known_.emplace(id, known).first->second;
}

Value Objects::find_read(ObjectId id, TypeId type) {
    const auto found = known_.find(id);
    if (found == known_.end() || found->second.type != type || doubts_.contains(id)) return undefined;
    return engine_.keep(found->second.object);
}

Value Objects::meet(Notes::Cursor::Noted noted, TypeId type, Value fresh) {
    if (const Extra* const extra = noted.extra) {
        if (!extra->undeclared.empty()) add_untyped_fields(*extra, fresh);
        // A deploy may have turned the `undefined` of such a place into a `null`.
        for (const std::uint32_t place : extra->holes()) {
            if (engine_.kind_of(fresh) == engine_array && engine_.item(fresh, place) == undefined)
                engine_(tandem_engine_put, fresh, tagged(engine_tag_int, place), hole);
        }
        if (extra->traits != 0) engine_(tandem_engine_set_traits, fresh, extra->traits);
        const Value constant = extra->is_constant()
                                   ? program_.constants.original_of(engine_, extra->constant, fresh, unsure_constants_)
                                   : undefined;
        if (constant != undefined) return engine_.keep(constant);
    }
    if (noted.id == 0) return fresh;
    if (has_stale_copies_ && notes_.has_stale_copy(noted.id)) witnesses_.emplace(noted.id, type);
    const auto found = known_.find(noted.id);
    if (noted.extra != nullptr && noted.extra->may_be_stale && (found == known_.end() || !found->second.type))
        doubt(noted.id, type, fresh);
    if (found == known_.end()) return know(noted.id, {fresh, type}).object;
    Known& known = found->second;
    if (known.type) {
        if (const auto doubts = doubts_.find(noted.id); doubts != doubts_.end())
            check_doubts(doubts->second, known.object, type, fresh);
        add_new_fields(known, type, fresh);
    } else {
        fill(engine_, known.object, Contents(engine_, fresh));
        known = {known.object, type};
    }
    engine_.release(fresh);
    return engine_.keep(known.object);
}

void Objects::add_untyped_fields(const Extra& extra, Value object) {
    const auto meet_untyped = [&](ObjectId id, Value fresh) {
        const auto found = known_.find(id);
        Known& known = found != known_.end() ? found->second : know(id, {fresh, std::nullopt, /*is_empty=*/true});
        return std::pair(known.object, std::exchange(known.is_empty, false));
    };
    Untyped::read(program_, engine_, extra, object, meet_untyped, unsure_constants_);
}

// The object lies in places of two types, and a deploy may have added a field to only one of them.
// One that it had when it was loaded is not new: the script has deleted it since.
void Objects::add_new_fields(const Known& known, TypeId type, Value fresh) {
    const Value object = known.object;
    const auto had = [&](EngineName name) {
        return known.watched &&
               std::ranges::count(watched_[*known.watched].contents.parts, tagged(engine_tag_name, name)) != 0;
    };
    const Shapes& shapes = program_.shapes;
    Edit edit{.traits = engine_(tandem_engine_traits_of, object)};
    for (std::size_t place = 0; place < shapes.field_names[type].size(); ++place) {
        const EngineName name = shapes.field_names[type][place];
        const Shape& field = shapes[shapes[type].type.parts[place].type];
        const bool may_be_absent = field.type.kind == Kind::optional && field.form != Form::null;
        if (!may_be_absent && engine_.get(object, name) == undefined && !had(name))
            edit.added.insert(edit.added.end(), {tagged(engine_tag_name, name), engine_.get(fresh, name)});
    }
    if (!edit.added.empty()) std::ignore = apply(engine_, edit, object);
}

void Objects::doubt(ObjectId id, TypeId type, Value object) {
    const std::vector<Value> parts = Contents(engine_, object).parts;
    for (std::size_t place = 0; place < parts.size(); place += 2) {
        if (std::ranges::count(program_.shapes.field_names[type], static_cast<EngineName>(parts[place])) == 0)
            doubts_[id].emplace(parts[place], false);
    }
}

// All copies of an object were alike before the deploy. So one whose type declares a field has its converted value,
// and if none does, one that lacks the field shows that it was dropped.
void Objects::check_doubts(Doubts& doubts, Value object, TypeId type, Value fresh) {
    const Contents copy(engine_, fresh);
    if (copy.kind != engine_object) return;
    std::unordered_map<Value, Value> values;
    for (std::size_t place = 0; place < copy.parts.size(); place += 2)
        values.emplace(copy.parts[place], copy.parts[place + 1]);
    Edit edit{.traits = engine_(tandem_engine_traits_of, object)};
    const bool is_record = program_.shapes[type].form == Form::record;
    for (auto& [key, is_lacked] : doubts) {
        const auto value = values.find(key);
        is_lacked |= value == values.end();
        const bool is_declared =
            is_record || std::ranges::count(program_.shapes.field_names[type], static_cast<EngineName>(key)) != 0;
        if (is_declared && value != values.end()) edit.added.insert(edit.added.end(), {key, value->second});
    }
    for (std::size_t place = 0; place < edit.added.size(); place += 2) doubts.erase(edit.added[place]);
    if (!edit.added.empty()) std::ignore = apply(engine_, edit, object);
}

// The structs as which a Store's entry has the object. It is not loaded for this.
std::set<TypeId> Objects::types_in(std::string_view unit, ObjectId id) const {
    std::set<TypeId> types;
    const Store* const store = state_->find_store(NoteStore::store_of(unit));
    if (store == nullptr) return types;
    for (const auto& [path, noted] : notes_.find(unit)) {
        if (std::ranges::count(noted.ids, id, &PlacedId::id) == 0) continue;
        if (const std::optional<TypeId> type = type_at(program_.shapes, store->type, path)) types.insert(*type);
    }
    return types;
}

// One copy of each type is enough, and all of them may be more than an event can load.
void Objects::load_witnesses(ObjectId id) {
    std::set<TypeId> seen;
    for (const std::string& name : unloaded_units_of(id)) {
        if (doubts_.at(id).empty()) return;
        const std::size_t before = seen.size();
        seen.merge(types_in(name, id));
        if (seen.size() > before) load(name);
    }
}

// Ends a load, before any script sees what it has brought.
void Objects::settle() {
    // NOLINTNEXTLINE(modernize-loop-convert): The list grows.
    for (std::size_t next = 0; next < unsettled_.size(); ++next) {
        const ObjectId id = unsettled_[next];
        const Known& known = known_.at(id);
        // Only a typed copy is converted by a deploy.
        if (!known.type && process_ == undefined) {
            for (const std::string& name : unloaded_units_of(id)) {
                if (!known.type) load(name);
            }
        }
        if (doubts_.contains(id)) load_witnesses(id);
    }
    for (const auto& [id, doubts] : std::exchange(doubts_, {})) {
        const Value object = known_.at(id).object;
        Edit edit{.traits = engine_(tandem_engine_traits_of, object)};
        for (const auto& [key, is_lacked] : doubts) {
            if (is_lacked) edit.removed.push_back(key);
        }
        if (!edit.removed.empty()) std::ignore = apply(engine_, edit, object);
    }
    const bool has_loops = !unsettled_.empty() && (!own_loops_.empty() || notes_.has_loops());
    for (const ObjectId id : std::exchange(unsettled_, {})) {
        if (has_loops) follow_loops(id);
        if (lies_elsewhere(id)) watch(id);
    }
}

void Objects::follow_loops(ObjectId id) {
    const Value object = known_.at(id).object;
    if (!has_serials(engine_.kind_of(object))) return;
    if (const auto own = own_loops_.find(id); own != own_loops_.end())
        renew_entries(engine_, object, own->second.stayed);
    for (const Loop& loop : notes_.loops_over(id))
        loops_.emplace_back(loop, engine_(tandem_engine_serial_at, object, loop.stayed));
}

void Objects::watch(ObjectId id) {
    known_.at(id).watched = watched_.size();
    for (std::vector<Value> left{known_.at(id).object}; !left.empty();) {
        const Value object = left.back();
        left.pop_back();
        for (const Value part : watched_.emplace_back(Watched{object, id, Contents(engine_, object)}).contents.parts) {
            const bool is_own = is_object(part) && !ids_.contains(part) && label_of_constant(part) == nullptr;
            if (is_own && engine_.kind_of(part) >= engine_object && owners_.emplace(part, id).second)
                left.push_back(part);
        }
    }
}

const std::string* Objects::label_of_constant(Value object) const {
    return program_.constants.label_of(object);
}

std::uint32_t Objects::traits_of(Value object) const {
    const std::uint32_t traits = engine_(tandem_engine_traits_of, object);
    return traits != 0 && of_tables_.contains(object) ? 0 : traits;
}

}  // namespace tandem::script
