#include "query/answer.hpp"

#include <fmt/format.h>

#include <charconv>
#include <cmath>

#include "module/schema/calendar.hpp"
#include "module/schema/enums.hpp"
#include "module/schema/json.hpp"

namespace tandem::query {
namespace {

[[noreturn]] void refuse_part() {
    throw Failure("a shard's answer is malformed");
}

void write_integer(Integer integer, Buffer& out) {
    constexpr std::size_t longest = 40;
    char* const start = out.reserve(longest);
    const auto narrow = static_cast<std::int64_t>(integer);
    const char* const end =
        is_narrow(integer) ? std::to_chars(start, start + longest, narrow).ptr : fmt::format_to(start, "{}", integer);
    out.grow(static_cast<std::size_t>(end - start));
}

}  // namespace

Answer::Answer(Query query, SharedBytes held)
    : query_(std::move(query)), allowance_(std::move(held), limits::in_gateway) {}

void Answer::add(ShardId shard, ByteView bytes) {
    Stream& stream = streams_[shard];
    unread_bytes_ -= stream.unread.size();
    stream.unread.append(bytes);
    for (wire::Reader in(stream.unread.view()); !in.done();) {
        const auto record = in.get<ByteView>();
        if (!in.ok()) break;
        if (!std::exchange(stream.has_head, true)) {
            add_head(record);
        } else if (!(query_.plan.is_grouped ? groups_->add_record(record) : rows_.add_record(record))) {
            refuse_part();
        }
        stream.unread.consume(stream.unread.size() - in.rest().size());
    }
    if (stream.unread.empty()) stream.unread = Buffer();
    unread_bytes_ += stream.unread.size();
    allowance_.hold(unread_bytes_ + rows_.bytes() + groups_->bytes());
}

void Answer::add_head(ByteView record) {
    const std::optional<PartHead> head = wire::decode<PartHead>(record);
    if (!head) refuse_part();
    if (!head->problem.empty()) throw Failure(head->problem, head->fault);
    waiting_.add(head->waiting.count, head->waiting.at);
    // Every row will be kept, so there is no need to fetch them to see that they are too many.
    if (!query_.plan.is_grouped && !query_.plan.limit) require_room(bytes_of_parts_ += head->bytes, limits::in_gateway);
}

void Answer::finish() {
    if (unread_bytes_ != 0) refuse_part();
    Evaluator evaluator(query_.plan.group_terms);
    groups_->for_each([&](const Row& group) {
        rows_.add(evaluator, group);
        evaluator.take_letters();
        allowance_.hold(rows_.bytes() + groups_->bytes());
    });
    groups_.reset();
    rows_.sort();
    allowance_.hold(rows_.bytes());
}

std::size_t Answer::write_lines(std::size_t first, std::size_t bytes, bool names_enumerators, Buffer& out) const {
    std::vector<Buffer> openings(query_.columns.size());
    for (std::size_t place = 0; place < openings.size(); ++place) {
        openings[place].append(place == 0 ? "{" : ",");
        schema::append_json_string(query_.columns[place].name, openings[place]);
        openings[place].append(":");
    }
    std::size_t row = first;
    for (; row < size() && out.size() < bytes; ++row) {
        wire::Reader values(rows_.values_at(row));
        for (std::size_t place = 0; place < openings.size(); ++place) {
            out.append(openings[place].view());
            write_value(get_value(values), query_.columns[place].form, names_enumerators, out);
        }
        if (!values.ok()) refuse_part();
        out.append("}\n");
    }
    return row;
}

void Answer::write_value(const Value& value, const Form& form, bool names_enumerators, Buffer& out) const {
    using enum Form::Sort;
    const schema::Schema& schema = *query_.schema;
    const auto bits = static_cast<std::uint64_t>(value.integer());
    if (value.is_null()) return out.append("null");
    if (form.sort == truth) return out.append(value.is_true() ? "true" : "false");
    if (form.sort == real) return schema::append_json_real(value.real(), out);
    if (form.sort == text) return schema::append_json_string(value.bytes(), out);
    if (form.sort == date) return schema::append_json_string(schema::spell_date(schema.type(*form.type), bits), out);
    if (form.sort == composite) {
        const schema::Problem problem = names_enumerators ? value_with_names(schema, *form.type, value.bytes(), out)
                                                          : value_to_json(schema, *form.type, value.bytes(), out);
        if (problem) throw Failure(*problem);
        return;
    }
    const schema::Enum* const named = names_enumerators && form.type ? schema.enum_of(*form.type) : nullptr;
    const auto* const enumerator = named == nullptr ? nullptr : schema::find_number(*named, bits);
    enumerator != nullptr ? schema::append_json_string(enumerator->name, out) : write_integer(value.integer(), out);
}

}  // namespace tandem::query
