#include "module/schema/conversions.hpp"
#include "module/schema/evolution.hpp"
#include "module/schema/walk.hpp"

namespace tandem::schema {
namespace {

class Transcoder {
public:
    Transcoder(const Schema& from, const Schema& to, Path& path, Buffer& out)
        : from_(from), to_(to), path_(path), out_(out) {}

    void whole(ByteView bytes, TypeId from, TypeId to) {
        Input in(bytes);
        value(in, from, Width::compact, to, Width::compact);
        require_finished(in);
    }

private:
    void value(Input& in, TypeId from_id, Width from_width, TypeId to_id, Width to_width) {
        const Type& from = from_.type(from_id);
        const Type& to = to_.type(to_id);
        if (!converts(from, to)) throw BadValue(explain_change(from, to));
        if (to.kind == Kind::optional) {
            optional(in, from_id, from_width, to);
        } else if (is_integer(to)) {
            write_integer(out_, to, to_width, read_integer(in, from, from_width));
        } else if (to.kind == Kind::floating) {
            write_floating(out_, to, read_floating(in, from));
        } else if (to.kind == Kind::boolean || to.kind == Kind::text) {
            out_.append(skip_value(from_, from_id, from_width, in, path_));
        } else if (to.kind == Kind::structure) {
            structure(in, from, to);
        } else {
            items(in, from, to);
        }
        require_ok(in);
    }

    void optional(Input& in, TypeId from_id, Width from_width, const Type& to) {
        const Type& from = from_.type(from_id);
        const bool was_optional = from.kind == Kind::optional;
        const bool present = !was_optional || in.flag();
        write_raw(out_, present);
        if (!present) return;
        value(in, was_optional ? from.parts[0].type : from_id, was_optional ? Width::compact : from_width,
              to.parts[0].type, Width::compact);
    }

    void structure(Input& in, const Type& from, const Type& to) {
        if (from.parts.empty() && in.flag()) in.fail();
        boost::container::small_vector<ByteView, 16> values;
        for (const auto& field : from.parts) {
            path_.enter(field.name);
            values.push_back(skip_value(from_, field.type, Width::compact, in, path_));
            path_.leave();
        }
        if (to.parts.empty()) write_raw(out_, false);
        for (const auto& field : to.parts) {
            path_.enter(field.name);
            if (const auto* earlier = find_field(from, field.name)) {
                whole(values[static_cast<std::size_t>(earlier - from.parts.data())], earlier->type, field.type);
            } else {
                write_initial(to_, field, out_);
            }
            path_.leave();
        }
    }

    // A pair is walked as a map of one entry.
    void items(Input& in, const Type& from, const Type& to) {
        const std::size_t count = from.kind == Kind::pair ? 1 : read_count(in, from);
        if (to.kind != Kind::array && to.kind != Kind::pair) wire::put_varint(out_, count);
        if (is_sequence(from) && keeps_bytes(from_.type(from.parts[0].type), to_.type(to.parts[0].type))) {
            return out_.append(in.take(count * from_.type(from.parts[0].type).size));
        }
        const Width width = is_sequence(from) ? Width::full : Width::compact;
        for (std::size_t place = 0; place < count; ++place) {
            path_.enter(place);
            for (std::size_t part = 0; part < from.parts.size(); ++part) {
                value(in, from.parts[part].type, width, to.parts[part].type, width);
            }
            path_.leave();
        }
    }

    static bool keeps_bytes(const Type& from, const Type& to) {
        return is_number(from) && is_number(to) && from.size == to.size && converts(from, to);
    }

    const Schema& from_;
    const Schema& to_;
    Path& path_;
    Buffer& out_;
};

}  // namespace

Problem transcode(const Schema& from, TypeId from_type, ByteView value, const Schema& to, TypeId to_type, Buffer& out) {
    Path path(max_trusted_depth);
    return attempt(to.type(to_type).name, path, out,
                   [&] { Transcoder(from, to, path, out).whole(value, from_type, to_type); });
}

Problem transcode_message(const Schema& from, ByteView message, const Schema& to, const Process& receiver,
                          Buffer& out) {
    const Message* sent = from.find_message(fingerprint_in(message));
    if (sent == nullptr) return explain_unknown_message(message);
    const Message* accepted = find_accepted(receiver, sent->name);
    if (accepted == nullptr) return explain_unaccepted(receiver, sent->name);
    Path path(max_trusted_depth);
    return attempt(sent->name, path, out, [&] {
        write_raw(out, accepted->fingerprint);
        Transcoder(from, to, path, out).whole(message.substr(fingerprint_size), sent->type, accepted->type);
    });
}

}  // namespace tandem::schema
