#include "script/layout.hpp"

#include <deque>
#include <set>
#include <tandem/kinds.hpp>
#include <unordered_set>

#include "script/items.hpp"
#include "script/transcribing.hpp"

namespace tandem::script {
namespace {

constexpr std::string_view key_of_enumerators = "!";
constexpr std::string_view key_of_choices = "!=";

std::vector<std::string> list_enumerators(const Shapes& shapes) {
    std::set<std::string> all;
    for (const Shape& shape : shapes.list) {
        for (const auto& [name, number] : shape.enumerators)
            all.insert(std::string(shape.enum_name).append(".").append(name) + " = " + std::to_string(number));
        for (const auto& [name, number] : shape.numbered_members) all.insert(name + " = " + std::to_string(number));
    }
    return {all.begin(), all.end()};
}

// It goes no further than the next struct.
void add_choices(const Shapes& shapes, TypeId id, const std::string& field, std::vector<std::string>& choices) {
    std::set<TypeId> seen;
    for (std::vector<TypeId> left{id}; !left.empty();) {
        const Shape& shape = shapes[left.back()];
        const bool is_new = seen.insert(left.back()).second;
        left.pop_back();
        if (!is_new || shape.type.kind == Kind::structure) continue;
        for (const std::string& text : shape.texts) choices.push_back(std::string(field).append(" = ").append(text));
        for (const description::Part& part : shape.type.parts) left.push_back(part.type);
    }
}

}  // namespace

std::optional<TypeId> type_at(const Shapes& shapes, TypeId id, std::string_view path) {
    while (is_passed_over_in_paths(shapes[id].type.kind)) id = shapes[id].type.parts.back().type;
    if (path.empty()) return id;
    const description::Type& type = shapes[id].type;
    for (std::size_t part = 0; part < type.parts.size(); ++part) {
        const std::string step = step_to(type, part);
        if (!path.starts_with(step) || (path.size() > step.size() && path[step.size()] != '.')) continue;
        if (const auto found = type_at(shapes, type.parts[part].type, path.substr(step.size()))) return found;
    }
    return std::nullopt;
}

namespace {

void erase_within(NotesByPath& notes, const std::string& path) {
    std::erase_if(notes, [&](const auto& each) { return each.first == path || each.first.starts_with(path + "."); });
}

void doubt_undeclared_fields(NotesAtPath& noted) {
    for (Extra& extra : noted.extras) {
        extra.may_be_stale =
            !extra.undeclared.empty() && std::ranges::binary_search(noted.ids, extra.place, {}, &PlacedId::place);
    }
}

// A copy that an earlier deploy left stale is put right from its object's other copies, so this deploy must leave one.
class StaleCopies {
public:
    void note_dropped(const NotesAtPath& noted) {
        for (const PlacedId& each : noted.ids) dropped_.insert(each.id);
    }

    void note_kept(const NotesAtPath& noted) {
        for (const PlacedId& each : noted.ids) {
            const auto extra = std::ranges::lower_bound(noted.extras, each.place, {}, &Extra::place);
            if (extra == noted.extras.end() || extra->place != each.place || extra->undeclared.empty()) {
                fully_typed_.insert(each.id);
            } else if (extra->may_be_stale) {
                stale_.insert(each.id);
            }
        }
    }

    void require_witnesses() const {
        const auto is_stranded = [&](ObjectId id) { return dropped_.contains(id) && !fully_typed_.contains(id); };
        if (std::ranges::none_of(stale_, is_stranded)) return;
        throw std::runtime_error(
            "the deploy drops a place of an object that also lies in a place of a narrower type, which no event has "
            "read since an earlier deploy and which would miss what that deploy did to the object. First let an event "
            "empty the place that is to be dropped, or read the narrower one");
    }

private:
    std::unordered_set<ObjectId> dropped_;
    std::unordered_set<ObjectId> stale_;
    std::unordered_set<ObjectId> fully_typed_;
};

// A hook may take the state of a module of 0.6.1, whose notes had only the orders.
void widen_key_orders(Store& notes) {
    using Orders = std::tuple<decltype(NotesAtPath::orders), decltype(NotesAtPath::objects)>;
    for (auto& [unit, encoded] : notes.entries) {
        std::map<std::string, Orders> earlier;
        if (!decode_value(encoded, earlier)) throw Malformed();
        NotesByPath later;
        for (auto& [path, its] : earlier) std::tie(later[path].orders, later[path].objects) = std::move(its);
        encoded = encode_value(later);
    }
}

}  // namespace

Layout::Layout(const Shapes& shapes, const OwnTypes& own, TypeId state) : shapes_(&shapes), own_(&own), state_(state) {
    detail::ShapeHash hash;
    std::map<TypeId, std::size_t> numbers{{state, 0}, {own.asker, 1}, {own.flows, 2}, {own.notes, 3}};
    numbers.emplace(own.key_orders, numbers.size());
    for (std::deque<std::pair<TypeId, std::string>> left{{state, ""}}; !left.empty(); left.pop_front()) {
        const auto& [id, path] = left.front();
        const Shape& shape = shapes[id];
        hash.add(encode_value(std::tuple(shape.type.kind, shape.form, shape.key_order)));
        if (id != state && shape.type.kind == Kind::structure && shape.type.parts.size() > 1)
            structs_.emplace_back(id, path);
        // A hook gives the earlier enum another name.
        for (const auto* const members : {&shape.enumerators, &shape.numbered_members}) {
            for (const auto& [name, number] : *members)
                hash.add(enumerators_.emplace_back(name.substr(name.find('.') + 1) + " = " + std::to_string(number)));
        }
        for (std::size_t place = 0; const description::Part& part : shape.type.parts) {
            const auto [known, is_new] = numbers.emplace(part.type, numbers.size());
            if (is_new) left.emplace_back(part.type, path + step_to(shape.type, place));
            if (shape.type.kind == Kind::structure) add_choices(shapes, part.type, part.name, choices_);
            hash.add(part.name);
            hash.add(known->second);
            ++place;
        }
    }
    for (const std::string& choice : choices_) hash.add(choice);
    all_enumerators_ = list_enumerators(shapes);
    for (const std::string& member : all_enumerators_) hash.add(member);
    constexpr std::size_t letters_of_the_hash = 8;
    key_.text = "=" + to_letters(encode_value(std::array{hash.value()})).substr(0, letters_of_the_hash);
    orders_ = encode({});
}

std::string Layout::encode(const EarlierOrders& orders) const {
    NotesByPath notes;
    for (const auto& [id, path] : structs_) {
        const Shape& shape = (*shapes_)[id];
        const std::vector<std::uint32_t>& order = orders.contains(id) ? orders.at(id) : shape.key_order;
        std::vector<std::string>& names = notes[path].orders.emplace_back();
        for (std::size_t rank = 0; rank < shape.type.parts.size(); ++rank)
            names.push_back(shape.type.parts[order.empty() ? rank : order[rank]].name);
    }
    return encode_value(notes);
}

EarlierOrders Layout::resolve(std::string_view encoded) const {
    EarlierOrders orders;
    for (const auto& [path, noted] : decode_notes(encoded)) {
        const std::optional<TypeId> id = type_at(*shapes_, state_, path);
        if (!id || (*shapes_)[*id].type.kind != Kind::structure || noted.orders.empty()) continue;
        const Shape& shape = (*shapes_)[*id];
        std::vector<std::uint32_t> order = places_of(shape.type, noted.orders[0]);
        if (shape.key_order.empty() ? !std::ranges::is_sorted(order) : order != shape.key_order)
            orders.emplace(*id, std::move(order));
    }
    return orders;
}

EarlierOrders Layout::earlier_orders(NoteStore notes) const {
    if (structs_.empty()) return {};
    const auto found = notes.entries().find(key_);
    return found == notes.entries().end() || found->second == orders_ ? EarlierOrders() : resolve(found->second);
}

void Layout::set_orders(NoteStore notes, const EarlierOrders& orders) const {
    notes.entries().insert_or_assign(key_, encode(orders));
}

void Layout::mark(NoteStore notes, bool has_untyped_numbers) const {
    Store::Entries& entries = notes.entries();
    if (structs_.empty() && entries.empty()) return;
    if (has_untyped_numbers && !all_enumerators_.empty()) {
        NotesByPath listed;
        listed[""].orders = {enumerators_, all_enumerators_};
        entries.try_emplace({0, std::string(key_of_enumerators)}, encode_value(listed));
    }
    if (!choices_.empty() && notes.has_untyped_units()) {
        NotesByPath listed;
        listed[""].orders.push_back(choices_);
        entries.try_emplace({0, std::string(key_of_choices)}, encode_value(listed));
    } else if (!choices_.empty()) {
        entries.erase({0, std::string(key_of_choices)});
    }
    entries.try_emplace(key_, orders_);
    if (structs_.empty() && entries.size() == 1) entries.clear();
}

bool Layout::adopt(State& state, Store& notes, std::string_view saved) const {
    if (notes.entries.contains(key_)) return false;
    if (notes.type == own_->key_orders) widen_key_orders(notes);
    const NoteStore kept(notes);
    EarlierOrders orders;
    if (const auto earlier = notes.entries.lower_bound({0, "="});
        earlier != notes.entries.end() && earlier->first.text.starts_with('=')) {
        orders = resolve(earlier->second);
        notes.entries.erase(earlier);
    }
    if (!notes.entries.empty()) {
        move_between_maps_and_stores(kept, saved);
        revise_units(state, kept);
        require_same_meanings(kept);
        if (kept.has_lost_held_object()) {
            throw std::runtime_error(
                "the deploy drops the only place of an object that a waiting handler has, which would miss what other "
                "events have done to it. Let the handler end first, or cancel it");
        }
    }
    if (!orders.empty()) set_orders(kept, orders);
    mark(kept, /*has_untyped_numbers=*/false);
    return true;
}

// The two have the same bytes, but each entry of a Store is a unit of its own.
void Layout::move_between_maps_and_stores(NoteStore notes, std::string_view saved) const {
    const Shapes& shapes = *shapes_;
    ValueReader reader(shapes, saved, ValueReader::Purpose::skipping);
    Notes plain(notes.find(NoteStore::plain_fields));
    for (const description::Part& field : shapes[state_].type.parts) {
        const std::string path = "." + field.name;
        const bool is_optional = shapes[field.type].type.kind == Kind::optional;
        const Store store{is_optional ? shapes[field.type].type.parts[0].type : field.type, &field.name, {}};
        const bool is_store = shapes[store.type].form == Form::store;
        const auto next = plain.paths.lower_bound(path);
        const bool may_have_moved =
            is_store ? next != plain.paths.end() && next->first.starts_with(path) : !notes.units_in(field.name).empty();
        if (shapes[store.type].type.kind != Kind::map || !may_have_moved) {
            reader.read(field.type);
            continue;
        }
        if (is_optional && !reader.input().flag()) continue;
        Notes::Cursor& in_fields = plain.at(path);
        if (in_fields.read_object().id != 0) {
            throw std::runtime_error(field.name + " cannot become a Store while a waiting handler, or another field, " +
                                     "has that very Map");
        }
        const TypeId value = shapes[store.type].type.parts[1].type;
        for (std::size_t left = reader.input().varint(); left > 0; --left) {
            const std::string unit = NoteStore::unit_name(field.name, read_key(shapes, store, reader.input()));
            Notes its(notes.find(unit));
            Notes::Cursor& in_entry = its.at({});
            transcribe(shapes, reader, value, is_store ? in_fields : in_entry, is_store ? in_entry : in_fields);
            notes.keep(unit, is_store ? its.paths : NotesByPath());
        }
    }
    notes.keep(NoteStore::plain_fields, plain.paths);
}

// It forgets dropped fields, since a later field of the same name would inherit their notes.
void Layout::revise_units(const State& state, NoteStore notes) const {
    std::map<std::pair<TypeId, std::string>, bool> is_dropped;
    StaleCopies stale_copies;
    for (const std::string& unit : notes.units()) {
        const std::string_view name = NoteStore::store_of(unit);
        if (name == NoteStore::untyped) continue;
        const Store* const store = state.find_store(name);
        NotesByPath its = notes.find(unit);
        const bool is_gone = store == nullptr && !name.empty();
        const TypeId root = store == nullptr ? state_ : store->type;
        std::erase_if(its, [&](const auto& each) {
            const auto [known, is_new] = is_dropped.try_emplace({root, each.first});
            if (is_new) known->second = !type_at(*shapes_, root, each.first);
            const bool goes = is_gone || known->second;
            if (goes) stale_copies.note_dropped(each.second);
            return goes;
        });
        if (name.empty()) {
            for (const Store& each : state.stores) erase_within(its, "." + *each.name);
        }
        for (auto& [path, noted] : its) {
            stale_copies.note_kept(noted);
            doubt_undeclared_fields(noted);
        }
        notes.keep(unit, its);
    }
    stale_copies.require_witnesses();
}

void Layout::require_same_meanings(NoteStore notes) const {
    require_same_choices(notes);
    require_same_enumerators(notes);
}

void Layout::require_same_choices(NoteStore notes) const {
    const auto listed = notes.entries().extract({0, std::string(key_of_choices)});
    if (listed.empty()) return;
    NotesByPath earlier = decode_notes(listed.mapped());
    for (const std::string& choice : earlier[""].orders.at(0)) {
        if (std::ranges::count(choices_, choice) != 0) continue;
        const std::string text = encode_value(choice.substr(choice.find(" = ") + 3));  // As ItemWriter spells it.
        const auto has_it = [&](const std::string& unit) {
            return notes.find(unit)[""].extras.at(0).undeclared.find(text) != std::string::npos;
        };
        if (std::ranges::none_of(notes.units_in(NoteStore::untyped), has_it)) continue;
        throw std::runtime_error("the choice " + choice +
                                 " must stay, because an object that only waiting handlers still have may hold it");
    }
    mark(notes, /*has_untyped_numbers=*/false);
}

void Layout::require_same_enumerators(NoteStore notes) const {
    const auto listed = notes.entries().extract({0, std::string(key_of_enumerators)});
    if (listed.empty()) return;
    const auto has_numbers = [&](const std::string& unit) {
        return std::ranges::any_of(notes.find(unit), [](const auto& each) {
            return std::ranges::any_of(each.second.extras, &Extra::has_numbers);
        });
    };
    if (std::ranges::none_of(notes.units(), has_numbers)) return;
    NotesByPath earlier = decode_notes(listed.mapped());
    std::vector<std::string> lost = earlier[""].orders.at(0);
    std::erase_if(lost, [&](const std::string& member) { return std::ranges::count(enumerators_, member) != 0; });
    // An undeclared field may have come from a message or a table. Their enums may go, but not change.
    earlier[""].orders.resize(2);  // A module of 0.7.0 listed only the state's.
    for (const std::string& member : earlier[""].orders[1]) {
        const std::string its_enum = member.substr(0, member.find('.') + 1);
        const auto is_of_it = [&](const std::string& each) { return each.starts_with(its_enum); };
        if (std::ranges::any_of(all_enumerators_, is_of_it) && !std::ranges::binary_search(all_enumerators_, member))
            lost.push_back(member);
    }
    if (!lost.empty()) {
        throw std::runtime_error(
            "an enum must keep its member " + lost.front() + ", because the process has a number that " +
            "no deploy can convert: in a field that its object's type does not declare, or in an " +
            "object that only waiting handlers still have");
    }
    mark(notes, /*has_untyped_numbers=*/true);
}

}  // namespace tandem::script
