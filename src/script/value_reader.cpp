#include <array>
#include <set>

#include "script/objects.hpp"

namespace tandem::script {
namespace {

double as_double(const Shape& integer, std::uint64_t bits) {
    const bool is_signed = integer.type.kind == Kind::signed_integer;
    return is_signed ? static_cast<double>(static_cast<std::int64_t>(bits)) : static_cast<double>(bits);
}

}  // namespace

Value ValueReader::read_whole(TypeId type) {
    const Value value = Misfit::within([&] { return shapes_[type].type.name; }, [&] { return read(type); });
    require_finished();
    return value;
}

void ValueReader::require_finished() const {
    if (!in_.ok() || in_.left() != 0) throw Malformed();
}

bool ValueReader::was_small() const {
    constexpr std::size_t few_values = 20'000;
    constexpr std::size_t shallow = 100;
    return values_ <= few_values && deepest_ <= shallow;
}

Value ValueReader::read(TypeId type, Width width) {
    if (notes_ == nullptr || !is_of_objects(shapes_[type])) return read_bytes(type, width);
    const Notes::Cursor::Noted noted = notes_->read_object();
    if (engine_ == nullptr || objects_ == nullptr || (noted.id == 0 && noted.extra == nullptr))
        return read_bytes(type, width);
    const Value known = objects_->find_read(noted.id, type);
    if (known == undefined) return objects_->meet(noted, type, read_bytes(type, width));
    const Engine* const engine = std::exchange(engine_, nullptr);
    const std::size_t before = values_;
    checks_ = false;
    read_bytes(type, width);
    checks_ = true;
    engine_ = engine;
    engine->burn(values_ - before);
    return known;
}

Value ValueReader::read_part(const description::Type& holder, std::size_t part, Width width) {
    const TypeId type = holder.parts[part].type;
    if (notes_ == nullptr || !can_hold_objects(shapes_, type)) return read_bytes(type, width);
    Notes::Cursor* const outer = std::exchange(notes_, &notes_->within(holder, part));
    const Value value = read(type, width);
    notes_ = outer;
    return value;
}

Value ValueReader::read_bytes(TypeId type, Width width) {
    ++values_;
    const Shape& shape = shapes_[type];
    switch (shape.type.kind) {
        case Kind::boolean: {
            const bool flag = in_.flag();
            if (checks_ && !holds_number(shape, flag ? 1 : 0)) throw Misfit(shape.choices, flag ? "true" : "false");
            return tagged(engine_tag_bool, flag ? 1 : 0);
        }
        case Kind::signed_integer:
        case Kind::unsigned_integer:
            return read_integer(shape, width);
        case Kind::floating:
            return read_number(shape, take_number(shape, width));
        case Kind::text:
            return read_text(shape);
        case Kind::optional:
            if (in_.flag()) return read(shape.type.parts[0].type);
            return shape.form == Form::null ? null : undefined;
        default: {
            constexpr std::size_t deepest = 1000;  // As the node's own walks.
            if (++depth_ > deepest || !in_.ok()) throw Malformed();
            deepest_ = std::max(deepest_, depth_);
            const Value value = read_parts(type);
            --depth_;
            return value;
        }
    }
}

double ValueReader::take_number(const Shape& shape, Width width) {
    if (shape.type.kind != Kind::floating) return as_double(shape, take_integer(shape, width));
    float narrow = 0;
    double wide = 0;
    shape.type.size == sizeof narrow ? in_.copy_to(&narrow, sizeof narrow) : in_.copy_to(&wide, sizeof wide);
    return shape.type.size == sizeof narrow ? narrow : wide;
}

std::uint64_t ValueReader::take_integer(const Shape& shape, Width width) {
    const bool is_signed = shape.type.kind == Kind::signed_integer;
    std::uint64_t bits = 0;
    if (width == Width::full || shape.type.size == 1) {
        in_.copy_to(&bits, shape.type.size);
        const std::size_t unused = 64 - 8 * shape.type.size;
        if (is_signed) bits = static_cast<std::int64_t>(bits << unused) >> unused;
    } else {
        bits = is_signed ? detail::unzigzag(in_.varint()) : in_.varint();
    }
    return bits;
}

Value ValueReader::read_integer(const Shape& shape, Width width) {
    const bool is_signed = shape.type.kind == Kind::signed_integer;
    const std::uint64_t bits = take_integer(shape, width);
    if (shape.form == Form::bigint)
        return engine_ == nullptr ? undefined : (*engine_)(tandem_engine_new_bigint, bits, is_signed ? 1 : 0);
    const double number = as_double(shape, bits);
    if (checks_ && !holds_number(shape, number)) {
        throw Misfit(describe(shape),
                     is_signed ? std::to_string(static_cast<std::int64_t>(bits)) : std::to_string(bits));
    }
    if (engine_ == nullptr) return undefined;
    return shape.form == Form::date ? (*engine_)(tandem_engine_new_date, number) : engine_->number(number);
}

Value ValueReader::read_number(const Shape& shape, double number) {
    if (checks_ && !holds_number(shape, number)) throw Misfit(describe(shape), spell_number(number));
    return engine_ == nullptr ? undefined : engine_->number(number);
}

Value ValueReader::read_text(const Shape& shape) {
    const std::string_view text = in_.take(in_.count(1));
    if (checks_ && !holds_text(shape, text)) throw Misfit(describe(shape), spell_text(text));
    return engine_ == nullptr ? undefined : engine_->string(text);
}

Value ValueReader::read_parts(TypeId type) {
    const Shape& shape = shapes_[type];
    const std::vector<description::Part>& parts = shape.type.parts;
    if (shape.type.kind == Kind::variant) {
        const std::uint64_t place = in_.varint();
        if (place >= parts.size()) throw Malformed();
        return read_part(shape.type, place);
    }
    if (shape.type.kind == Kind::structure) return read_struct(type);
    return shape.form == Form::typed_array ? read_typed_array(shapes_[parts[0].type]) : read_items(shape);
}

void ValueReader::read_fields(TypeId type, std::size_t count, Value object, bool omits_undefined) {
    const description::Type& root = shapes_[type].type;
    if (root.parts.empty() && in_.flag()) throw Malformed();
    for (std::size_t place = 0; place < count; ++place) {
        const Value value =
            Misfit::within([&] { return "." + root.parts[place].name; }, [&] { return read_part(root, place); });
        if (engine_ != nullptr && !(omits_undefined && value == undefined))
            (*engine_)(tandem_engine_define, object, shapes_.field_names[type][place], value);
    }
}

Value ValueReader::read_struct(TypeId type) {
    const description::Type& its = shapes_[type].type;
    const std::size_t count = its.parts.size();
    Notes::Cursor::Order* const noted = notes_ == nullptr || count < 2 ? nullptr : notes_->read_order(its);
    if (count == 0 && in_.flag()) throw Malformed();
    constexpr std::size_t few = 16;
    std::array<Value, 2 * few> room;  // NOLINT(cppcoreguidelines-pro-type-member-init)
    std::vector<Value> more(count > few ? 2 * count : 0);
    const std::span<Value> values(count > few ? more.data() : room.data(), count);
    for (std::size_t place = 0; place < count; ++place)
        values[place] =
            Misfit::within([&] { return "." + its.parts[place].name; }, [&] { return read_part(its, place); });
    if (engine_ == nullptr) return undefined;

    const Engine& engine = *engine_;
    const std::vector<EngineName>& names = shapes_.field_names[type];
    const UsualOrder& usual = objects_ == nullptr ? shapes_.usual_orders[type] : objects_->usual_order(type);
    const std::vector<std::uint32_t>& order = noted == nullptr ? usual.places : noted->places;
    const auto place_of = [&](std::size_t rank) { return order.empty() ? rank : order[rank]; };
    // A field that a note names was there, even if it is undefined.
    const std::size_t named = noted == nullptr ? 0 : noted->named;
    const std::span<Value> present(values.data() + count, count);
    std::size_t given = 0;
    for (std::size_t rank = 0; rank < count; ++rank) {
        if (rank < named || values[place_of(rank)] != undefined) present[given++] = values[place_of(rank)];
    }
    if (given == (noted == nullptr ? count : named)) {
        if (noted != nullptr && noted->sample == 0) {
            noted->sample = engine(tandem_engine_new_object, undefined);
            for (std::size_t rank = 0; rank < named; ++rank)
                engine(tandem_engine_define, noted->sample, names[order[rank]], undefined);
        }
        const std::uint64_t made = engine(tandem_engine_new_like, noted == nullptr ? usual.sample : noted->sample);
        engine.machine().write(static_cast<EngineAddress>(made),
                               {reinterpret_cast<const char*>(present.data()), given * sizeof(Value)});
        engine.burn(2 * count);
        return tagged(engine_tag_object, made >> 32U);
    }
    const Value object = engine(tandem_engine_new_object, undefined);
    for (std::size_t rank = 0; rank < count; ++rank) {
        const std::size_t place = place_of(rank);
        if (rank < named || values[place] != undefined)
            engine(tandem_engine_define, object, names[place], values[place]);
    }
    return object;
}

Value ValueReader::read_typed_array(const Shape& item) {
    const std::size_t length = in_.count(item.type.size);
    const std::string_view bytes = in_.take(length * item.type.size);
    if (engine_ == nullptr) return undefined;
    const Engine& engine = *engine_;
    const Value array = Engine::checked(engine(tandem_engine_new_typed_array, kind_of_typed_array(item.type), length));
    engine.machine().write(static_cast<EngineAddress>(engine(tandem_engine_bytes_of, array)), bytes);
    return array;
}

// Of a list, a tuple, a set or a map.
Value ValueReader::read_items(const Shape& shape) {
    const Kind kind = shape.type.kind;
    const std::vector<description::Part>& parts = shape.type.parts;
    Value items = undefined;
    if (engine_ != nullptr) {
        const EngineKind made = kind == Kind::map ? engine_map : kind == Kind::set ? engine_set : engine_array;
        items = shape.form == Form::record ? (*engine_)(tandem_engine_new_object, undefined)
                                           : (*engine_)(tandem_engine_new_collection, made);
    }
    const bool looks_for_repeats = engine_ == nullptr && checks_ && (kind == Kind::set || kind == Kind::map);
    std::set<std::string_view> keys;
    const Width width = kind == Kind::list || kind == Kind::set ? Width::full : Width::compact;
    const std::size_t count = kind == Kind::tuple ? parts.size() : in_.count(1);
    for (std::size_t place = 0; place < count && in_.ok(); ++place) {
        const auto read_item = [&] {
            const char* const start = in_.position();
            const Value item = kind == Kind::tuple ? read_part(shape.type, place) : read(parts[0].type, width);
            if (looks_for_repeats && !keys.emplace(start, in_.position()).second)
                throw Misfit("unlike the others", "a repeat");
            const Value mapped = kind == Kind::map ? read(parts[1].type) : undefined;
            if (engine_ != nullptr) (*engine_)(tandem_engine_add, items, item, mapped);
        };
        Misfit::within([&] { return "[" + std::to_string(place) + "]"; }, read_item);
    }
    return items;
}

}  // namespace tandem::script
