#include "script/layout.hpp"

#include <deque>
#include <tandem/kinds.hpp>

#include "script/items.hpp"

namespace tandem::script {
namespace {

constexpr std::string_view key_of_enumerators = "!";

bool is_passed_over_in_paths(Kind kind) {
    return kind == Kind::optional || kind == Kind::list || kind == Kind::set || kind == Kind::map;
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

// Passes over one value, and gives its notes to another cursor.
void transcribe(const Shapes& shapes, ValueReader& reader, TypeId id, Notes::Cursor& from, Notes::Cursor& to,
                Width width = Width::compact) {
    const Shape& shape = shapes[id];
    const description::Type& type = shape.type;
    if (is_of_objects(shape)) {
        const auto [its_id, extra] = from.read_object();
        to.write_object(its_id, extra == nullptr ? std::nullopt : std::optional(*extra));
    }
    if (type.parts.empty() || shape.form == Form::typed_array) return void(reader.read(id, width));
    if (type.kind == Kind::structure && type.parts.size() > 1) {
        const Notes::Cursor::Order* const order = from.read_order(type);
        to.write_order(
            type, order == nullptr ? std::span<const std::uint32_t>() : std::span(order->places).first(order->named));
    }
    const auto enter = [&](std::size_t part) {
        const Width its_width = type.kind == Kind::list || type.kind == Kind::set ? Width::full : Width::compact;
        transcribe(shapes, reader, type.parts.at(part).type, from.within(type, part), to.within(type, part), its_width);
    };
    if (type.kind == Kind::variant) return enter(reader.input().varint());
    for (std::size_t left = is_passed_over_in_paths(type.kind) ? reader.input().varint() : 1; left > 0; --left) {
        for (std::size_t part = 0; part < type.parts.size(); ++part) enter(part);
    }
}

void erase_within(NotesByPath& notes, const std::string& path) {
    std::erase_if(notes, [&](const auto& each) { return each.first == path || each.first.starts_with(path + "."); });
}

void doubt_undeclared_fields(NotesAtPath& noted) {
    for (Extra& extra : noted.extras) {
        extra.may_be_stale =
            !extra.undeclared.empty() && std::ranges::binary_search(noted.ids, extra.place, {}, &PlacedId::place);
    }
}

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
            hash.add(part.name);
            hash.add(known->second);
            ++place;
        }
    }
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
    if (has_untyped_numbers && !enumerators_.empty()) {
        NotesByPath listed;
        listed[""].orders.push_back(enumerators_);
        entries.try_emplace({0, std::string(key_of_enumerators)}, encode_value(listed));
    }
    entries.try_emplace(key_, orders_);
    if (structs_.empty() && entries.size() == 1) entries.clear();
}

void Layout::adopt(State& state, Store& notes, std::string_view saved) const {
    if (notes.entries.contains(key_)) return;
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
        require_same_enumerators(kept);
        if (kept.has_lost_held_object()) {
            throw std::runtime_error(
                "the deploy drops the only place of an object that a waiting handler has, which would miss what other "
                "events have done to it. Let the handler end first, or cancel it");
        }
    }
    if (!orders.empty()) set_orders(kept, orders);
    mark(kept, /*has_untyped_numbers=*/false);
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
    for (const std::string& unit : notes.units()) {
        const std::string_view name = NoteStore::store_of(unit);
        if (name == NoteStore::untyped) continue;
        const Store* const store = state.find_store(name);
        NotesByPath its = store != nullptr || name.empty() ? notes.find(unit) : NotesByPath();
        const TypeId root = store == nullptr ? state_ : store->type;
        std::erase_if(its, [&](const auto& each) {
            const auto [known, is_new] = is_dropped.try_emplace({root, each.first});
            if (is_new) known->second = !type_at(*shapes_, root, each.first);
            return known->second;
        });
        if (name.empty()) {
            for (const Store& each : state.stores) erase_within(its, "." + *each.name);
        }
        for (auto& [path, noted] : its) doubt_undeclared_fields(noted);
        notes.keep(unit, its);
    }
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
    for (const std::string& member : earlier[""].orders.at(0)) {
        if (std::ranges::count(enumerators_, member) != 0) continue;
        throw std::runtime_error(
            "an enum must keep its member " + member + ", because the process has a number that " +
            "no deploy can convert: in a field that its object's type does not declare, or in an " +
            "object that only waiting handlers still have");
    }
    mark(notes, /*has_untyped_numbers=*/true);
}

}  // namespace tandem::script
