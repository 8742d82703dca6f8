#include "module/schema/conversion_plans.hpp"
#include "module/schema/conversions.hpp"
#include "module/schema/enums.hpp"
#include "module/schema/evolution.hpp"
#include "module/schema/walk.hpp"

namespace tandem::schema {
namespace {

class Transcoder {
public:
    Transcoder(const Schema& from, const Schema& to, const Conversion& rules, Path& path, Buffer& out)
        : from_(from), to_(to), rules_(rules), path_(path), out_(out), start_(out.size()), plans_(from, to, rules) {}

    void whole(ByteView bytes, TypeId from, TypeId to) { whole(bytes, plans_.between(from, to)); }

private:
    using Plan = ConversionPlan;
    using Way = Plan::Way;

    [[gnu::always_inline]] void whole(ByteView bytes, Plan& plan) {
        Input in(bytes);
        value(in, plan, Width::compact, Width::compact);
        if (in.left() != 0) require_finished(in);
    }

    [[gnu::always_inline]] void value(Input& in, Plan& plan, Width from_width, Width to_width) {
        if (plan.way == Way::undecided) plans_.decide(plan);
        if (plan.way == Way::integer) {
            write_integer(out_, plan.to, to_width, read_integer(in, plan.from, from_width));
        } else if (plan.way == Way::fields_in_order) {
            fields_in_order(in, plan);
        } else {
            other_value(in, plan, from_width, to_width);
        }
        require_ok(in);
        require_room(0);
    }

    [[gnu::noinline]] void other_value(Input& in, const Plan& plan, Width from_width, Width to_width) {
        switch (plan.way) {
            case Way::checked_integer:
                return write_integer(out_, plan.to, to_width, checked(plan, read_integer(in, plan.from, from_width)));
            case Way::floating:
                return write_floating(out_, plan.to, read_floating(in, plan.from));
            case Way::same_bytes:
                return out_.append(skip_value(from_, plan.from_id, from_width, in, path_));
            case Way::optional:
                return optional(in, plan, from_width);
            case Way::unwrapped:
                if (!in.flag()) throw BadValue("it is empty");
                return value(in, *plan.parts[0].plan, Width::compact, to_width);
            case Way::variant:
                return variant(in, plan);
            case Way::fields_by_name:
                return fields_by_name(in, plan);
            default:
                return items(in, plan);
        }
    }

    // Defaults and wider numbers can make a short value a long one.
    void require_room(std::size_t bytes) const {
        if (out_.size() - start_ + bytes > rules_.most_bytes) refuse_size();
    }
    [[noreturn, gnu::noinline]] void refuse_size() const {
        throw BadValue(fmt::format("the message is over {} bytes once defaults fill it", rules_.most_bytes));
    }

    [[nodiscard]] std::uint64_t checked(const Plan& plan, std::uint64_t bits) const {
        if (plan.renumbers) bits = renumbered(*from_.enum_of(plan.from_id), *to_.enum_of(plan.to_id), bits);
        const bool is_negative = plan.from.kind == Kind::signed_integer && static_cast<std::int64_t>(bits) < 0;
        if (rules_.narrows &&
            (is_negative ? static_cast<std::int64_t>(bits) < lowest(plan.to) : bits > highest(plan.to)))
            throw BadValue(explain_change(plan.from, plan.to));
        return bits;
    }

    [[nodiscard]] std::uint64_t renumbered(const Enum& from, const Enum& to, std::uint64_t bits) const {
        if (const auto number = renumber(from, to, bits)) return *number;
        throw BadValue(fmt::format("it holds {}, but {} has only: {}", spell_enumerator(from, bits), to.name,
                                   names_in(to.enumerators)));
    }

    void optional(Input& in, const Plan& plan, Width from_width) {
        const bool was_optional = plan.from.kind == Kind::optional;
        const bool present = !was_optional || in.flag();
        write_raw(out_, present);
        if (present) value(in, *plan.parts[0].plan, was_optional ? Width::compact : from_width, Width::compact);
    }

    [[gnu::noinline]] void variant(Input& in, const Plan& plan) {
        const description::Part& held = read_alternative(in, plan.from);
        const Plan::Part& part = plan.parts[static_cast<std::size_t>(&held - plan.from.parts.data())];
        if (part.plan == nullptr) {
            throw BadValue(
                fmt::format("it holds {}, but the variant has only: {}", held.name, names_in(plan.to.parts)));
        }
        write_alternative(out_, plan.to, *part.to);
        path_.enter(held.name);
        value(in, *part.plan, Width::compact, Width::compact);
        path_.leave();
    }

    // In one pass. Finding the fields first reads a value once for each struct around it.
    [[gnu::noinline, gnu::flatten]] void fields_in_order(Input& in, const Plan& plan) {
        if (plan.from.parts.empty() && in.flag()) in.fail();
        if (plan.parts.empty()) write_raw(out_, false);
        for (const Plan::Part& field : plan.parts) {
            path_.enter(field.to->name);
            field.plan != nullptr ? value(in, *field.plan, Width::compact, Width::compact) : add(plan, *field.to);
            path_.leave();
        }
    }

    [[gnu::noinline]] void fields_by_name(Input& in, const Plan& plan) {
        if (plan.from.parts.empty() && in.flag()) in.fail();
        boost::container::small_vector<ByteView, 16> values;
        for (const auto& field : plan.from.parts) {
            path_.enter(field.name);
            const ByteView bytes = skip_value(from_, field.type, Width::compact, in, path_);
            if (plan.fates[values.size()] == Plan::Fate::removed) require_no_loss(plan, field, bytes);
            values.push_back(bytes);
            path_.leave();
        }
        if (plan.parts.empty()) write_raw(out_, false);
        for (const Plan::Part& field : plan.parts) {
            path_.enter(field.to->name);
            if (field.plan != nullptr) {
                const ByteView bytes = values[static_cast<std::size_t>(field.from - plan.from.parts.data())];
                field.is_dropped ? carry_or_reset(bytes, field) : whole(bytes, *field.plan);
            } else {
                add(plan, *field.to);
            }
            path_.leave();
        }
    }

    void require_no_loss(const Plan& plan, const description::Part& removed, ByteView bytes) {
        if (rules_.removed == Conversion::Removed::refused) {
            throw BadValue(
                fmt::format("unknown field {}; the fields are: {}", in_quotes(removed.name), names_in(plan.to.parts)));
        }
        initial_.clear();
        write_initial(from_, removed, initial_);
        if (bytes != initial_.view()) throw BadValue(explain_removal(plan.from, removed.name));
    }

    [[gnu::noinline]] void add(const Plan& plan, const description::Part& field) {
        if (rules_.refuses_new_fields || (rules_.refuses_renames && std::ranges::any_of(plan.fates, is_lost))) {
            throw BadValue(fmt::format("there is no such field; the fields are: {}", names_in(plan.from.parts)));
        }
        require_room(to_.smallest_size(field.type));
        write_initial(to_, field, out_);
    }
    static bool is_lost(Plan::Fate fate) { return fate != Plan::Fate::kept; }

    [[gnu::noinline]] void carry_or_reset(ByteView bytes, const Plan::Part& field) {
        if (field.plan->never_fits) return write_initial(to_, *field.to, out_);  // A throw takes microseconds.
        const std::size_t size_before = out_.size();
        const Path path_before = path_;
        try {
            whole(bytes, *field.plan);
        } catch (const BadValue&) {
            path_ = path_before;
            out_.truncate(size_before);
            write_initial(to_, *field.to, out_);
        }
    }

    // A tuple is walked as a map of one entry.
    [[gnu::noinline, gnu::flatten]] void items(Input& in, const Plan& plan) {
        const std::size_t count = plan.from.kind == Kind::tuple ? 1 : read_count(in, plan.from);
        if (plan.to.kind != Kind::array && plan.to.kind != Kind::tuple) wire::put_varint(out_, count);
        if (plan.way == Way::same_numbers) return out_.append(in.take(count * plan.parts[0].plan->from.size));
        const Width width = is_sequence(plan.from) ? Width::full : Width::compact;
        for (std::size_t place = 0; place < count; ++place) {
            path_.enter(place);
            for (const Plan::Part& part : plan.parts) value(in, *part.plan, width, width);
            path_.leave();
        }
    }

    const Schema& from_;
    const Schema& to_;
    const Conversion& rules_;
    Path& path_;
    Buffer& out_;
    std::size_t start_;
    Buffer initial_;
    ConversionPlans plans_;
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
