#include "module/schema/conversions.hpp"
#include "module/schema/enums.hpp"
#include "module/schema/evolution.hpp"
#include "module/schema/walk.hpp"

namespace tandem::schema {
namespace {

class Transcoder {
public:
    Transcoder(const Schema& from, const Schema& to, const Conversion& rules, Path& path, Buffer& out)
        : from_(from), to_(to), rules_(rules), path_(path), out_(out), start_(out.size()) {}

    void whole(ByteView bytes, TypeId from, TypeId to) {
        Input in(bytes);
        value(in, from, Width::compact, to, Width::compact);
        require_finished(in);
    }

private:
    void value(Input& in, TypeId from_id, Width from_width, TypeId to_id, Width to_width) {
        const Type& from = from_.type(from_id);
        const Type& to = to_.type(to_id);
        if (rules_.narrows && from.kind == Kind::optional && to.kind != Kind::optional) {
            if (!in.flag()) throw BadValue("it is empty");
            return value(in, from.parts[0].type, Width::compact, to_id, to_width);
        }
        if (rules_.narrows && is_integer(from) && is_integer(to) && from.name == to.name) {
            const std::uint64_t bits = renumbered(from_id, to_id, read_integer(in, from, from_width));
            const bool is_negative = from.kind == Kind::signed_integer && static_cast<std::int64_t>(bits) < 0;
            if (is_negative ? static_cast<std::int64_t>(bits) < lowest(to) : bits > highest(to))
                throw BadValue(explain_change(from, to));
            return write_integer(out_, to, to_width, bits);
        }
        require_convertible(from_id, to_id);
        if (to.kind == Kind::optional) {
            optional(in, from_id, from_width, to);
        } else if (is_integer(to)) {
            write_integer(out_, to, to_width, renumbered(from_id, to_id, read_integer(in, from, from_width)));
        } else if (to.kind == Kind::floating) {
            write_floating(out_, to, read_floating(in, from));
        } else if (to.kind == Kind::boolean || to.kind == Kind::text) {
            out_.append(skip_value(from_, from_id, from_width, in, path_));
        } else if (to.kind == Kind::structure) {
            structure(in, from, to);
        } else if (to.kind == Kind::variant) {
            variant(in, from, to);
        } else {
            items(in, from, to);
        }
        require_ok(in);
        require_room(0);
    }

    // Once for each pair of types, and not for each of a million values.
    void require_convertible(TypeId from_id, TypeId to_id) {
        if (from_id >= converts_to_.size()) converts_to_.resize(from_id + 1);
        if (converts_to_[from_id] == to_id) return;
        const Type& from = from_.type(from_id);
        const Type& to = to_.type(to_id);
        if (!converts(from, to)) throw BadValue(explain_change(from, to));
        if (const Problem change = retyping(from_id, to_id)) throw BadValue(*change);
        converts_to_[from_id] = to_id;
    }

    [[nodiscard]] Problem retyping(TypeId from_id, TypeId to_id) const {
        if (!rules_.refuses_retyping || !is_number(to_.type(to_id))) return std::nullopt;
        return explain_retyping(from_, from_id, to_, to_id);
    }

    // Defaults and wider numbers can make a short value a long one.
    void require_room(std::size_t bytes) const {
        if (out_.size() - start_ + bytes <= rules_.most_bytes) return;
        throw BadValue(fmt::format("the message is over {} bytes once defaults fill it", rules_.most_bytes));
    }

    [[nodiscard]] bool renumbers(TypeId from_id, TypeId to_id) const {
        return have_other_enumerators(from_.enum_of(from_id), to_.enum_of(to_id));
    }

    [[nodiscard]] std::uint64_t renumbered(TypeId from_id, TypeId to_id, std::uint64_t bits) const {
        if (!renumbers(from_id, to_id)) return bits;
        const Enum& from = *from_.enum_of(from_id);
        const Enum& to = *to_.enum_of(to_id);
        if (const auto number = renumber(from, to, bits, rules_.edition)) return *number;
        throw BadValue(fmt::format("it holds {}, but {} has only: {}", spell_enumerator(from, bits), to.name,
                                   names_in(to.enumerators)));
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

    void variant(Input& in, const Type& from, const Type& to) {
        const description::Part& held = read_alternative(in, from);
        const description::Part* const later = find_field(to, held.name);
        if (later == nullptr) {
            throw BadValue(fmt::format("it holds {}, but the variant has only: {}", held.name, names_in(to.parts)));
        }
        write_alternative(out_, to, *later);
        path_.enter(held.name);
        value(in, held.type, Width::compact, later->type, Width::compact);
        path_.leave();
    }

    void structure(Input& in, const Type& from, const Type& to) {
        if (from.parts.empty() && in.flag()) in.fail();
        // Of two problems it may find another first, which a replay must not.
        if (rules_.edition == Edition::current && only_gains_fields(from, to)) return fields_in_order(in, from, to);
        boost::container::small_vector<ByteView, 16> values;
        for (const auto& field : from.parts) {
            path_.enter(field.name);
            values.push_back(skip_value(from_, field.type, Width::compact, in, path_));
            if (find_field(to, field.name) == nullptr) leave_out(from, field, values.back(), to);
            path_.leave();
        }
        if (to.parts.empty()) write_raw(out_, false);
        for (const auto& field : to.parts) {
            path_.enter(field.name);
            if (const auto* earlier = find_field(from, field.name)) {
                const ByteView bytes = values[static_cast<std::size_t>(earlier - from.parts.data())];
                is_dropped(rules_.drops, from, field.name) ? carry_or_reset(bytes, earlier->type, field)
                                                           : whole(bytes, earlier->type, field.type);
            } else {
                add(from, to, field);
            }
            path_.leave();
        }
    }

    [[nodiscard]] bool only_gains_fields(const Type& from, const Type& to) const {
        auto earlier = from.parts.begin();
        for (const auto& field : to.parts) {
            if (earlier != from.parts.end() && earlier->name == field.name &&
                !is_dropped(rules_.drops, from, field.name))
                ++earlier;
        }
        return earlier == from.parts.end();
    }

    // In one pass. Finding the fields first reads a value once for each struct around it, while its whole shard waits.
    void fields_in_order(Input& in, const Type& from, const Type& to) {
        if (to.parts.empty()) write_raw(out_, false);
        auto earlier = from.parts.begin();
        for (const auto& field : to.parts) {
            path_.enter(field.name);
            if (earlier != from.parts.end() && earlier->name == field.name) {
                value(in, (earlier++)->type, Width::compact, field.type, Width::compact);
            } else {
                add(from, to, field);
            }
            path_.leave();
        }
    }

    void leave_out(const Type& from, const description::Part& field, ByteView bytes, const Type& to) const {
        if (rules_.removed == Conversion::Removed::dropped || is_dropped(rules_.drops, from, field.name)) return;
        if (rules_.removed == Conversion::Removed::refused) {
            throw BadValue(
                fmt::format("unknown field {}; the fields are: {}", in_quotes(field.name), names_in(to.parts)));
        }
        Buffer initial;
        write_initial(from_, field, initial);
        if (bytes != initial.view()) throw BadValue(explain_removal(from, field.name));
    }

    void add(const Type& from, const Type& to, const description::Part& field) {
        const auto is_removed = [&](const auto& earlier) { return find_field(to, earlier.name) == nullptr; };
        if (rules_.refuses_new_fields || (rules_.refuses_renames && std::ranges::any_of(from.parts, is_removed))) {
            throw BadValue(fmt::format("there is no such field; the fields are: {}", names_in(from.parts)));
        }
        require_room(to_.smallest_size(field.type));
        write_initial(to_, field, out_);
    }

    void carry_or_reset(ByteView bytes, TypeId from_id, const description::Part& field) {
        const std::size_t size_before = out_.size();
        const Path path_before = path_;
        try {
            whole(bytes, from_id, field.type);
        } catch (const BadValue&) {
            path_ = path_before;
            out_.truncate(size_before);
            write_initial(to_, field, out_);
        }
    }

    // A tuple is walked as a map of one entry.
    void items(Input& in, const Type& from, const Type& to) {
        const std::size_t count = from.kind == Kind::tuple ? 1 : read_count(in, from);
        if (to.kind != Kind::array && to.kind != Kind::tuple) wire::put_varint(out_, count);
        if (is_sequence(from) && keeps_bytes(from.parts[0].type, to.parts[0].type)) {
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

    [[nodiscard]] bool keeps_bytes(TypeId from_id, TypeId to_id) const {
        const Type& from = from_.type(from_id);
        const Type& to = to_.type(to_id);
        return is_number(from) && is_number(to) && from.size == to.size && converts(from, to) &&
               !renumbers(from_id, to_id) && !retyping(from_id, to_id);
    }

    const Schema& from_;
    const Schema& to_;
    const Conversion& rules_;
    Path& path_;
    Buffer& out_;
    std::size_t start_;
    boost::container::small_vector<std::optional<TypeId>, 64> converts_to_;
};

}  // namespace

Problem transcode(const Schema& from, TypeId from_type, ByteView value, const Schema& to, TypeId to_type, Buffer& out,
                  const Conversion& rules) {
    Path path(rules.origin);
    return attempt(to.type(to_type).name, path, out,
                   [&] { Transcoder(from, to, rules, path, out).whole(value, from_type, to_type); });
}

Problem transcode_message(const Schema& from, ByteView message, const Schema& to, const Process& receiver, Buffer& out,
                          const Conversion& rules) {
    const Message* sent = from.find_message(fingerprint_in(message));
    if (sent == nullptr) return explain_unknown_message(message);
    const Message* accepted = find_accepted(receiver, sent->name);
    if (accepted == nullptr) return explain_unaccepted(receiver, sent->name);
    Path path(rules.origin);
    return attempt(sent->name, path, out, [&] {
        write_raw(out, accepted->fingerprint);
        Transcoder(from, to, rules, path, out).whole(message.substr(fingerprint_size), sent->type, accepted->type);
    });
}

}  // namespace tandem::schema
