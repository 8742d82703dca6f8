// A save first surveys all that is loaded. That is its only pass unless some object needs more of a note than the
// order of its keys, or is the first in its unit to need that.
#include <set>

#include "script/objects.hpp"
#include "script/program.hpp"

namespace tandem::script {
namespace {

constexpr TypeId no_type = UINT32_MAX;

// Two alike types have the same structs in the same places.
void copy_orders(const Shapes& shapes, TypeId from, TypeId to, const std::map<TypeId, UsualOrder>& earlier,
                 EarlierOrders& later, std::set<TypeId>& seen) {
    if (!seen.insert(to).second) return;
    if (const auto found = earlier.find(from); found != earlier.end()) later.emplace(to, found->second.places);
    for (std::size_t part = 0; part < shapes[to].type.parts.size(); ++part)
        copy_orders(shapes, shapes[from].type.parts[part].type, shapes[to].type.parts[part].type, earlier, later, seen);
}

}  // namespace

bool Objects::count(const Written& written, bool is_in_constant) {
    if (written.object == process_) throw Misfit("plain data", "the process itself. Store a copy of its fields");
    needs_notes_ |= written.needs_extra();
    if (is_in_constant || of_tables_.contains(written.object)) return true;
    if (const auto id = witnesses_.empty() ? ids_.end() : ids_.find(written.object); id != ids_.end())
        witnesses_.erase({id->second, written.type});
    ObjectCounts::Count& count = counts_[written.object];
    const bool is_first = count.times++ == 0;
    needs_notes_ |= !is_first;
    if (is_first && program_.shapes[written.type].form == Form::typed_array) typed_arrays_.push_back(written.object);
    if (std::exchange(count.type, written.type) == written.type && !is_first) return false;
    if (written.is_wider)
        count_untyped(Untyped(program_, engine_, written.object, program_.shapes.field_names[written.type], false));
    return true;
}

void Objects::count_untyped(const Untyped& untyped) {
    needs_notes_ = true;
    for (const Value object : untyped.objects()) {
        if (of_tables_.contains(object)) continue;
        ObjectCounts::Count& count = counts_[object];
        if (count.times++ != 0) continue;
        count.type = no_type;
        if (engine_.kind_of(object) >= engine_typed_array) typed_arrays_.push_back(object);
    }
}

void Objects::note(const Written& written, Notes::Cursor& cursor) {
    const ObjectId id = counts_.find(written.object).id;
    if (!written.needs_extra()) return cursor.write_object(id);
    Extra extra{.traits = static_cast<std::uint8_t>(written.traits)};
    extra.set_holes(written.holes);
    if (written.constant != nullptr) extra.constant = *written.constant;
    if (written.is_wider)
        describe(Untyped(program_, engine_, written.object, program_.shapes.field_names[written.type], false), extra);
    cursor.write_object(id, std::move(extra));
}

void Objects::describe(const Untyped& untyped, Extra& extra) {
    untyped.write(
        extra, [&](Value object) { return counts_.find(object).id; }, [&](Value object) { return traits_of(object); });
    has_untyped_numbers_ |= extra.has_numbers;
    written_bytes_.add(extra.undeclared.size());
}

NotesByPath Objects::write_plain_fields(bool takes_notes) {
    const Shapes& shapes = program_.shapes;
    detail::Scratch out;
    Notes notes;
    ValueWriter writer(shapes, out, engine_, takes_notes ? &notes.at({}) : nullptr, this);
    Misfit::within([&] { return shapes[state_->type].type.name; },
                   [&] { writer.write_root(state_->type, state_->field_count(shapes), process_); });
    state_->fields = out.view();
    return std::move(notes.paths);
}

NotesByPath Objects::write(const Unit& unit, bool takes_notes) {
    const Shapes& shapes = program_.shapes;
    Notes notes;
    if (unit.store == nullptr) {
        const Untyped untyped(program_, engine_, unit.value, {}, /*forgets_classes=*/true);
        is_surveying_ ? count_untyped(untyped) : describe(untyped, notes.paths[""].extras.emplace_back());
        return std::move(notes.paths);
    }
    detail::Scratch out;
    ValueWriter writer(shapes, out, engine_, takes_notes ? &notes.at({}) : nullptr, this);
    Misfit::within([&] { return spell_entry(shapes, *state_, *unit.store, unit.key); },
                   [&] { writer.write(shapes[unit.store->type].type.parts[1].type, unit.value); });
    unit.store->entries[unit.key] = out.view();
    return std::move(notes.paths);
}

void Objects::pull_in(ObjectId id) {
    for (const std::string& name : unloaded_units_of(id)) load(name);
    settle();
    for (const Unit* const unit : std::exchange(unsurveyed_, {})) write(*unit, /*takes_notes=*/false);
}

void Objects::survey(Value process) {
    std::set<ObjectId> changed;
    for (const auto& [object, owner, contents] : watched_) {
        if (!contents.is_still_that_of(engine_, object)) changed.insert(owner);
    }
    for (const ObjectId id : changed) pull_in(id);
    process_ = process;
    std::erase_if(loaded_, [&](const auto& each) {
        if (each.second.store == nullptr) notes_.keep(each.first, {});
        return each.second.store == nullptr;
    });
    plain_orders_ = write_plain_fields(had_plain_notes_);
    for (auto& [name, unit] : loaded_) unit.orders = write(unit, unit.had_notes);
    refresh_stale_copies();
    require_sure_constants();
    if (known_.empty() || !notes_.is_any_held()) return;
    for (const auto& [id, known] : known_) {
        if (!notes_.is_held(id)) continue;
        const std::size_t before = homeless_.size();
        house(known.object);
        if (is_after_hook_ && known.type && homeless_.size() > before) {
            throw Trap(
                "the hook drops or replaces an object that a waiting handler has, whose later changes to it would be "
                "lost. Change that object in place, or let the handler end first");
        }
    }
}

// The last place of some type is gone, and only its copy may have shown what a deploy did to the object's fields.
void Objects::refresh_stale_copies() {
    for (const auto& [id, type] : std::exchange(witnesses_, {})) {
        const auto is_witness = [&, id = id, type = type](std::string_view unit) {
            return !loaded_.contains(unit) && types_in(unit, id).contains(type);
        };
        if (!notes_.any_unit_of(id, is_witness)) pull_in(id);
    }
}

void Objects::require_sure_constants() const {
    for (const auto& [copy, name] : unsure_constants_) {
        if (counts_.find(copy).times == 0) continue;
        throw Trap("the process holds the constant " + name +
                   ", which is gone, and several others look like it. Deploy a module that has its variable again, "
                   "which may stand for the renamed one, as in const earlier = later");
    }
}

// A handler has the object, so it must lie in some unit.
void Objects::house(Value object) {
    const auto id = ids_.find(object);
    if (counts_.find(object).times > 0 || (id != ids_.end() && lies_elsewhere(id->second))) return;
    const Value holder = engine_(tandem_engine_new_object, undefined);
    engine_(tandem_engine_add, holder, engine_.string(""), engine_.keep(object));
    write({nullptr, {}, holder}, /*takes_notes=*/false);
    homeless_.emplace_back(object, holder);
}

bool Objects::is_shared(Value object) const {
    if (counts_.find(object).times > 0 || owners_.contains(object)) return true;
    const auto id = ids_.find(object);
    return id != ids_.end() && lies_elsewhere(id->second);
}

void Objects::hold(std::int64_t handler, std::vector<std::pair<std::uint32_t, Value>> numbered, NotesAtPath keys) {
    handler_ = handler;
    notes_of_held_ = std::move(keys);
    held_ = std::move(numbered);
    for (const auto& [number, object] : held_) {
        house(object);
        counts_[object].is_held = needs_notes_ = true;
    }
}

// Each typed array is stored with bytes of its own, so a write to one would no longer show in the other.
void Objects::require_separate_bytes() const {
    if (typed_arrays_.size() < 2) return;
    std::vector<Span> spans;
    for (const Value array : typed_arrays_) {
        if (const Span span = span_of(engine_, array); span.size != 0) spans.push_back(span);
    }
    std::ranges::sort(spans, {}, &Span::start);
    const auto overlap = [](Span one, Span next) { return one.end() > next.start; };
    if (std::ranges::adjacent_find(spans, overlap) == spans.end()) return;
    throw Trap(
        "two typed arrays that the process keeps share their bytes, as after subarray, but would be stored apart. Keep "
        "a copy from slice, or keep the offsets");
}

void Objects::give_ids() {
    // An object that gains an id must gain it in each copy of the object that holds it. That one may be left only in
    // units that are not loaded, as after `store.set(key, { ...holder })`.
    for (std::size_t before = SIZE_MAX; !owners_.empty() && std::exchange(before, loaded_.size()) != loaded_.size();) {
        std::set<ObjectId> owners;
        for (const ObjectCounts::Count& count : counts_.all) {
            const auto owner = owners_.find(count.object());
            if (owner == owners_.end()) continue;
            if (count.times > 1 || count.is_held || counts_.find(known_.at(owner->second).object).times == 0)
                owners.insert(owner->second);
        }
        for (const ObjectId id : owners) pull_in(id);
    }
    ObjectId last = std::max(notes_.last_id(), known_.empty() ? 0 : known_.rbegin()->first);
    const bool is_any_held = notes_.is_any_held();
    for (ObjectCounts::Count& count : counts_.all) {
        const bool needs_one = count.times > 1 || count.is_held;
        const auto had = ids_.empty() ? ids_.end() : ids_.find(count.object());
        if (had == ids_.end()) {
            count.id = needs_one ? ++last : 0;
        } else if (needs_one || lies_elsewhere(had->second) || (is_any_held && notes_.is_held(had->second))) {
            count.id = had->second;
        }
    }
}

void Objects::save_loops() {
    for (auto& [loop, serial] : loops_) {
        loop.stayed = engine_(tandem_engine_count_entries_before, known_.at(loop.id).object, serial);
        notes_.keep(loop);
    }
    for (const auto& [number, object] : held_) {
        if (!has_serials(engine_.kind_of(object)) || engine_(tandem_engine_is_in_loop, object) == 0) continue;
        notes_.keep(
            {counts_.find(object).id, handler_, engine_(tandem_engine_count_entries_before, object, UINT32_MAX)});
    }
}

void Objects::save() {
    const bool has_notes = needs_notes_ || !known_.empty();
    if (has_notes) give_ids();
    require_separate_bytes();
    for (const auto& [object, holder] : homeless_) {
        const StoreKey key{static_cast<std::int64_t>(counts_.find(object).id), {}};
        loaded_.insert_or_assign(NoteStore::unit_name(NoteStore::untyped, key), Unit{nullptr, {}, holder});
    }
    for (const auto& [number, object] : held_) notes_of_held_.ids.push_back({number, counts_.find(object).id});
    notes_.hold(handler_, std::exchange(notes_of_held_, {}));
    save_loops();

    is_surveying_ = false;
    notes_.keep(NoteStore::plain_fields,
                has_notes ? write_plain_fields(/*takes_notes=*/true) : std::move(plain_orders_));
    for (auto& [name, unit] : loaded_)
        notes_.keep(name, has_notes ? write(unit, /*takes_notes=*/true) : std::move(unit.orders));
    layout_->mark(notes_, has_untyped_numbers_);
}

void Objects::pass_to(State& later, const Layout& layout, std::span<Store* const> sources) {
    std::map<std::string_view, Store*> heirs;
    EarlierOrders orders;
    std::set<TypeId> seen;
    for (std::size_t place = 0; place < sources.size(); ++place) {
        if (sources[place] == nullptr) continue;
        if (!heirs.emplace(*sources[place]->name, &later.stores[place]).second)
            throw Trap("the hook gives the Store " + *sources[place]->name + " to two fields");
        clear(later.stores[place]);
        copy_orders(program_.shapes, sources[place]->type, later.stores[place].type, earlier_orders_, orders, seen);
    }
    for (Store& store : std::span(state_->stores).first(program_.count_declared_stores(*state_))) {
        if (!heirs.contains(*store.name)) clear(store);
    }

    Store renamed;
    NoteStore notes(renamed);
    notes_.copy_holds_to(notes);
    for (const std::string& name : notes_.units_in(NoteStore::untyped)) notes.keep(name, notes_.find(name));
    for (const auto& [earlier, heir] : heirs) {
        for (const std::string& name : notes_.units_in(earlier))
            notes.keep(*heir->name + name.substr(earlier.size()), notes_.find(name));
        heir->entries = std::move(state_->find_store(earlier)->entries);
    }
    for (auto& [name, unit] : std::exchange(loaded_, {})) {
        if (const auto heir = heirs.find(NoteStore::store_of(name)); heir != heirs.end()) unit.store = heir->second;
        loaded_.emplace(unit.store == nullptr ? name : NoteStore::unit_name(*unit.store->name, unit.key), unit);
    }
    layout.set_orders(notes, orders);
    Store* const later_notes = program_.notes_of(later);
    (later_notes == nullptr ? no_notes_ : *later_notes).entries = std::move(renamed.entries);
    bind(later, layout);
    is_after_hook_ = true;
}

}  // namespace tandem::script
