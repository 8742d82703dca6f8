#include "script/values.hpp"

namespace tandem::script {
namespace {

std::string spell_value(const Engine& engine, Value value) {
    if (value == undefined || value == null || has_tag(value, engine_tag_bool)) return engine.text_of(value);
    switch (engine.kind_of(value)) {
        case engine_number:
            return spell_number(engine.number_of(value));
        case engine_string:
            return spell_text(engine.text_of(value));
        case engine_bigint:
            return engine.text_of(value) + "n";
        case engine_object:
            return "an object";
        case engine_array:
            return "an array of " + std::to_string(engine(tandem_engine_length_of, value));
        case engine_map:
            return "a Map";
        case engine_set:
            return "a Set";
        case engine_date:
            return "a Date of " + spell_number(engine.number_of(value));
        case engine_other:
            return "a function, a promise or the like";
        default:
            return "a typed array";
    }
}

}  // namespace

Value TakenObjects::to_value() const {
    const Value all = engine_(tandem_engine_new_collection, engine_array);
    for (const std::vector<Value>& taken : found_) {
        const Value one = engine_(tandem_engine_new_collection, engine_array);
        for (const Value value : taken) engine_(tandem_engine_add, one, value, undefined);
        engine_(tandem_engine_add, all, one, undefined);
    }
    return all;
}

void ValueWriter::write_part(const auto& key, TypeId type, Value value, Width width) {
    if (taken_ == nullptr) return write(type, value, width);
    taken_->within(key, value, [&] { write(type, value, width); });
}

void ValueWriter::refuse(const Shape& shape, Value value) const {
    throw Misfit(describe(shape), spell_value(engine_, value));
}

void ValueWriter::write_whole(TypeId type, Value value) {
    Misfit::within([&] { return shapes_[type].type.name; }, [&] { write(type, value); });
}

bool ValueWriter::has_kind(const Shape& shape, Value value) const {
    if (shape.type.kind == Kind::boolean) return has_tag(value, engine_tag_bool);
    const std::uint32_t kind = engine_.kind_of(value);
    if (shape.form == Form::bigint) return kind == engine_bigint;
    if (shape.form == Form::date) return kind == engine_date;
    if (shape.form == Form::record) return kind == engine_object;
    if (shape.form == Form::typed_array) return kind == kind_of_typed_array(shapes_[shape.type.parts[0].type].type);
    switch (shape.type.kind) {
        case Kind::text:
            return kind == engine_string;
        case Kind::list:
            return kind == engine_array;
        case Kind::tuple:
            return kind == engine_array && engine_(tandem_engine_length_of, value) == shape.type.parts.size();
        case Kind::set:
            return kind == engine_set;
        case Kind::map:
            return kind == engine_map;
        case Kind::structure:
            return kind == engine_object;
        default:
            return kind == engine_number;
    }
}

// The shape is that of a boolean, a number or a string.
bool ValueWriter::is_choice(const Shape& shape, Value value) const {
    if (!has_kind(shape, value)) return false;
    if (shape.type.kind == Kind::text) return holds_text(shape, engine_.text_of(value));
    return holds_number(shape, engine_.number_of(value));
}

void ValueWriter::write(TypeId type, Value value, Width width) {
    const Shape& shape = shapes_[type];
    const Kind kind = shape.type.kind;
    if (kind == Kind::optional) {
        const bool is_given = value != (shape.form == Form::null ? null : undefined);
        detail::put(out_, is_given);
        if (is_given) write(shape.type.parts[0].type, value);
        return;
    }
    if (kind == Kind::variant) return write_alternative(type, value);
    if (!has_kind(shape, value)) refuse(shape, value);
    if (undeclared_ == Undeclared::refused) require_no_strays(shape, value);
    switch (kind) {
        case Kind::boolean:
            if (!shape.numbers.empty() && !is_choice(shape, value)) refuse(shape, value);
            return detail::put(out_, value != tagged(engine_tag_bool));
        case Kind::signed_integer:
        case Kind::unsigned_integer:
            return write_integer(shape, value, width);
        case Kind::floating:
            return write_float(shape, value);
        case Kind::text:
            return engine_.with_text(value, [&](std::string_view text) {
                if (!holds_text(shape, text)) refuse(shape, value);
                detail::put_varint(out_, text.size());
                detail::put_bytes(out_, text.data(), text.size());
            });
        default:
            constexpr std::size_t deepest = 200;
            if (++depth_ > deepest) throw Trap("a value holds itself, or is nested more than 200 deep");
            kind == Kind::structure ? write_fields(type, shape.type.parts.size(), value) : write_items(shape, value);
            --depth_;
    }
}

void ValueWriter::write_integer(const Shape& shape, Value value, Width width) {
    const bool is_signed = shape.type.kind == Kind::signed_integer;
    std::uint64_t bits = 0;
    if (shape.form == Form::bigint) {
        bits = engine_(tandem_engine_bits_of, value);
        const Value stored = engine_(tandem_engine_new_bigint, bits, is_signed ? 1 : 0);
        if (engine_(tandem_engine_is_same, value, stored) == 0) refuse(shape, value);
        engine_.release(stored);
    } else {
        const double number = engine_.number_of(value);
        if (!holds_number(shape, number)) refuse(shape, value);
        bits = static_cast<std::int64_t>(number);
    }
    if (width == Width::full || shape.type.size == 1) return detail::put_bytes(out_, &bits, shape.type.size);
    detail::put_varint(out_, is_signed ? detail::zigzag(static_cast<std::int64_t>(bits)) : bits);
}

void ValueWriter::write_float(const Shape& shape, Value value) {
    const double number = engine_.number_of(value);
    if (!holds_number(shape, number)) refuse(shape, value);
    shape.type.size == sizeof number ? detail::put(out_, number) : detail::put(out_, static_cast<float>(number));
}

void ValueWriter::write_fields(TypeId type, std::size_t count, Value object) {
    const std::vector<description::Part>& fields = shapes_[type].type.parts;
    if (fields.empty()) detail::put(out_, false);
    if (orders_ != nullptr && shapes_[type].keeps_key_order) note_key_order(type, object);
    std::size_t declared = fields.size() - count;
    for (std::size_t place = 0; place < count; ++place) {
        const Value value = engine_.get(object, shapes_.field_names[type][place]);
        const KeyOrders::Step step(orders_, fields[place].name);
        const auto key = [&] { return engine_.string(fields[place].name); };
        Misfit::within([&] { return "." + fields[place].name; },
                       [&] { write_part(key, fields[place].type, value, Width::compact); });
        if (value != undefined) ++declared;
        engine_.release(value);
    }
    if (undeclared_ == Undeclared::refused && engine_(tandem_engine_count_defined, object) > declared)
        require_declared(shapes_[type], object);
}

void ValueWriter::note_key_order(TypeId type, Value object) {
    key_ranks_.clear();
    key_order_.clear();
    for (const EngineName name : shapes_.field_names[type]) {
        key_ranks_.push_back(engine_.inspect(tandem_engine_rank_of_property, object, name));
        if (key_ranks_.back() != UINT32_MAX) key_order_.push_back(key_ranks_.size() - 1);
    }
    std::ranges::sort(key_order_, {}, [&](std::uint32_t place) { return key_ranks_[place]; });
    orders_->note(shapes_[type], key_order_);
}

void ValueWriter::require_declared(const Shape& shape, Value object) const {
    const Value entries = Engine::checked(engine_(tandem_engine_flatten, object));
    for (std::size_t place = 0; place < engine_(tandem_engine_length_of, entries); place += 2) {
        const std::string name = engine_.text_of(engine_.item(entries, place));
        const Value value = engine_.item(entries, place + 1);
        if (value == undefined || std::ranges::count(shape.type.parts, name, &description::Part::name) != 0) continue;
        if (may_leave_out_ == undefined ||
            engine_.call(may_leave_out_, undefined, engine_.item(entries, place), value) != tagged(engine_tag_bool, 1))
            throw Misfit("an object with only its declared fields",
                         "one with the field " + name + ", which would be forgotten");
    }
}

// Such as what `list[-1] = 5` or `list[0.5] = 5` has made, a field of a subclass of Map, or a getter.
void ValueWriter::require_no_strays(const Shape& shape, Value value) const {
    if (!has_tag(value, engine_tag_object)) return;
    if (const Value name = engine_.inspect(tandem_engine_behaviour_of, value); name != undefined)
        throw Misfit("plain data",
                     "one with the accessor or the class " + engine_.text_of(name) + ", which would be forgotten");
    const bool is_collection = !shape.type.parts.empty() && shape.type.kind != Kind::structure;
    if (shape.form == Form::record || (!is_collection && shape.form != Form::date)) return;
    if (const EngineName stray = engine_.inspect(tandem_engine_stray_property_of, value)) {
        const std::string name = engine_.text_of(engine_(tandem_engine_string_of_name, stray));
        throw Misfit(describe(shape) + " and no more", "one with the property " + name + ", which would be forgotten");
    }
}

// Of a list, a tuple, a set or a map.
void ValueWriter::write_items(const Shape& shape, Value value) {
    const Kind kind = shape.type.kind;
    const std::vector<description::Part>& parts = shape.type.parts;
    if (shape.form == Form::typed_array) {
        const std::string_view bytes = engine_.bytes_at(engine_(tandem_engine_bytes_of, value));
        detail::put_varint(out_, bytes.size() / shapes_[parts[0].type].type.size);
        return detail::put_bytes(out_, bytes.data(), bytes.size());
    }
    const bool is_array = kind == Kind::list || kind == Kind::tuple;
    const Value items = is_array ? value : Engine::checked(engine_(tandem_engine_flatten, value));
    const std::size_t count = engine_(tandem_engine_length_of, items);
    const std::size_t per_entry = kind == Kind::map ? 2 : 1;
    const Width width = kind == Kind::list || kind == Kind::set ? Width::full : Width::compact;
    if (kind != Kind::tuple) detail::put_varint(out_, count / per_entry);
    for (std::size_t place = 0; place < count; ++place) {
        const auto step = [&] {
            if (kind != Kind::map) return "[" + std::to_string(place) + "]";
            return place % 2 == 0 ? "'s key" : "[" + spell_value(engine_, engine_.item(items, place - 1)) + "]";
        };
        const Value item = engine_.item(items, place);
        const auto key = [&] { return engine_.item(items, kind == Kind::map ? place - 1 : place); };
        const KeyOrders::Step part(orders_, kind, place);
        Misfit::within(step, [&] { write_part(key, parts[place % parts.size()].type, item, width); });
        engine_.release(item);
    }
    if (!is_array) engine_.release(items);
}

// The compiler has made sure that at most one alternative fits.
void ValueWriter::write_alternative(TypeId type, Value value) {
    const Shape& variant = shapes_[type];
    const bool is_tagged = !variant.tag.empty() && engine_.kind_of(value) == engine_object;
    const Value tag = is_tagged ? engine_.get(value, shapes_.tags[type]) : undefined;
    for (std::size_t place = 0; place < variant.type.parts.size(); ++place) {
        const Shape& shape = shapes_[variant.type.parts[place].type];
        if (!has_kind(shape, value)) continue;
        if (is_tagged) {
            const auto field = std::ranges::find(shape.type.parts, variant.tag, &description::Part::name);
            if (!is_choice(shapes_[field->type], tag)) continue;
        }
        engine_.release(tag);
        detail::put_varint(out_, place);
        const KeyOrders::Step step(orders_, variant.type.parts[place].name);
        return write(variant.type.parts[place].type, value);
    }
    if (!is_tagged) refuse(variant, value);
    throw Misfit(describe(variant), "an object whose " + variant.tag + " is " + spell_value(engine_, tag));
}

}  // namespace tandem::script
