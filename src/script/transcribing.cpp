#include "script/transcribing.hpp"

namespace tandem::script {

void transcribe(const Shapes& shapes, ValueReader& reader, TypeId id, Notes::Cursor& from, Notes::Cursor& to,
                const MeetObject& meet, Width width) {
    const Shape& shape = shapes[id];
    const description::Type& type = shape.type;
    if (is_of_objects(shape)) {
        const auto [its_id, extra] = from.read_object();
        if (meet) meet(id, {its_id, extra});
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
        transcribe(shapes, reader, type.parts.at(part).type, from.within(type, part), to.within(type, part), meet,
                   its_width);
    };
    if (type.kind == Kind::variant) return enter(reader.input().varint());
    for (std::size_t left = is_passed_over_in_paths(type.kind) ? reader.input().varint() : 1; left > 0; --left) {
        for (std::size_t part = 0; part < type.parts.size(); ++part) enter(part);
    }
}

}  // namespace tandem::script
