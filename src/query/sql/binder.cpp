#include "query/sql/binder.hpp"

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <charconv>
#include <cmath>
#include <numeric>
#include <tandem/describer.hpp>

#include "module/schema/calendar.hpp"
#include "module/schema/enums.hpp"
#include "module/schema/shared_objects.hpp"
#include "query/fields.hpp"
#include "query/iso_time.hpp"

namespace tandem::query::sql {
namespace {

using Sort = Form::Sort;

constexpr std::string_view name_column = "_name";

bool is_numeric(const Form& form) {
    return form.sort <= Sort::real;
}

Value number_in(const std::string& word) {
    const std::string_view digits = std::string_view(word).substr(word.starts_with('-') ? 1 : 0);
    if (digits.find_first_not_of("0123456789") == std::string_view::npos) {
        Integer whole = 0;
        for (const char digit : digits) {
            if (__builtin_mul_overflow(whole, 10, &whole) || __builtin_add_overflow(whole, digit - '0', &whole))
                refuse_overflow();
        }
        return Value::of_integer(word.starts_with('-') ? -whole : whole);
    }
    double real = 0;
    const auto [end, error] = std::from_chars(word.data(), word.data() + word.size(), real);
    if (error != std::errc{} || end != word.data() + word.size())
        throw Failure(fmt::format("{} is not a number that a query can hold", schema::in_quotes(word)));
    return Value::of_real(real);
}

// Such as "2027" or "2027-01", beside dates like "2027-01-15". As text it sorts where one would expect.
bool is_start_of_date(std::string_view text, std::string_view date) {
    const auto is_alike = [](char one, char other) {
        return other == '-' ? one == '-' : std::isdigit(static_cast<unsigned char>(one)) != 0;
    };
    return text.size() <= date.size() && std::ranges::equal(text, date.substr(0, text.size()), is_alike);
}

// Beside whole counts, a time between two of them is put half way, so that no rounding can make it equal to either.
Value count_of_time(const std::string& text, Unit unit, bool are_counts_whole) {
    const std::optional<IsoTime> time = parse_iso_time(text);
    if (!time) {
        throw Failure(fmt::format("{} is no time: write '2027-01-15T08:00:00Z' or '2027-01-15T09:00+01:00'",
                                  schema::in_quotes(text)));
    }
    const Integer nanoseconds =
        Integer{time->whole.time_since_epoch().count()} * std::nano::den + time->fraction.count();
    const Integer divisor = Integer{unit.seconds} * std::nano::den;
    Integer dividend = 0;
    if (__builtin_mul_overflow(nanoseconds, unit.counts, &dividend)) refuse_overflow();
    const Integer quotient = dividend / divisor;
    if (dividend % divisor == 0) return Value::of_integer(quotient);
    const auto whole = static_cast<double>(quotient);
    if (!are_counts_whole)
        return Value::of_real(whole + static_cast<double>(dividend % divisor) / static_cast<double>(divisor));
    constexpr double first_without_halves = 0x1p52;
    if (std::abs(whole) >= first_without_halves)
        throw Failure(fmt::format("{} is finer than the field's unit: round it", schema::in_quotes(text)));
    return Value::of_real(whole + (dividend < 0 ? -0.5 : 0.5));
}

// With a backslash as its escape.
std::string pattern_of(std::string_view written, std::string_view escape) {
    std::string pattern;
    while (!written.empty()) {
        const bool is_escaped = !escape.empty() && written.starts_with(escape);
        if (is_escaped) written.remove_prefix(escape.size());
        if (written.empty()) throw Failure("the pattern of like ends with its escape");
        if (is_escaped || written.front() == '\\') pattern += '\\';
        pattern += written.front();
        written.remove_prefix(1);
    }
    return pattern;
}

std::string excerpt_of(const Expression& expression) {
    constexpr std::size_t longest = 100;
    const std::string text = spell(expression);
    return text.size() <= longest ? text : text.substr(0, longest) + "...";
}

[[noreturn]] void refuse_unlike_units(const Expression& left, const Expression& right) {
    throw Failure(
        fmt::format("{} and {} count different units of time: multiply one of them first, into the other's unit",
                    excerpt_of(left), excerpt_of(right)));
}

void require_one_clock(const Expression& left, const Measure& one, const Expression& right, const Measure& other) {
    if (!one.clock || !other.clock || one.clock == other.clock) return;
    throw Failure(fmt::format("{} and {} are times of different clocks, as a local time and one in UTC are",
                              excerpt_of(left), excerpt_of(right)));
}

std::optional<std::int64_t> factor_in(const Expression& expression) {
    if (expression.kind != Expression::Kind::number) return std::nullopt;
    const char* const last = expression.word.data() + expression.word.size();
    double factor = 0;
    const bool is_read = std::from_chars(expression.word.data(), last, factor).ptr == last;
    constexpr double first_inexact = 0x1p53;
    if (!is_read || factor != std::floor(factor) || std::abs(factor) >= first_inexact) return std::nullopt;
    return static_cast<std::int64_t>(factor);
}

Measure measure_of(Op op, const Expression& operation, const Measure& left, const Measure& right) {
    const std::vector<Expression>& operands = operation.operands;
    if (op == Op::multiply) {
        if (right.units.empty()) return left.multiplied(factor_in(operands[1]));
        return left.units.empty() ? right.multiplied(factor_in(operands[0])) : Measure{};
    }
    if (op == Op::divide && right.units.empty()) return left.divided(factor_in(operands[1]));
    require_one_clock(operands[0], left, operands[1], right);
    std::optional<Measure> shared = shared_measure(left, right);
    if (!shared) refuse_unlike_units(operands[0], operands[1]);
    if (op == Op::subtract && left.clock && right.clock) shared->clock.reset();
    return op == Op::divide ? Measure{} : *shared;
}

}  // namespace

std::optional<std::size_t> find_name(const std::vector<std::string>& names, std::string_view wanted) {
    const auto is_alike = [&](const std::string& name) { return boost::iequals(name, wanted, std::locale::classic()); };
    auto found = std::ranges::find(names, wanted);
    if (found == names.end() && std::ranges::count_if(names, is_alike) == 1)
        found = std::ranges::find_if(names, is_alike);
    return found == names.end() ? std::nullopt : std::optional<std::size_t>(found - names.begin());
}

Binder::Binder(const schema::Schema& schema, schema::TypeId state, std::vector<std::string> table_names)
    : schema_(schema), state_(state), table_names_(std::move(table_names)) {}

TermId Binder::add(Term term, std::optional<Function> function) {
    const auto [known, is_new] = by_encoding_.try_emplace(wire::encode(term) + wire::encode(function), nodes_.size());
    if (!is_new) return known->second;
    const bool needs_cells = term.op == Op::cell || (term.op >= Op::negate && nodes_[term.left].needs_cells) ||
                             (term.op >= Op::add && nodes_[term.right].needs_cells);
    nodes_.push_back({std::move(term), function, needs_cells});
    has_aggregates_ |= function.has_value();
    return known->second;
}

void Binder::add_alias(const std::string& name, const Bound& bound) {
    alias_names_.push_back(name);
    aliases_.push_back(bound);
}

Bound Binder::constant(const Value& value, Sort sort) {
    Buffer data;
    put_value(data, value);
    return {add({.op = Op::constant, .data = std::string(data.view())}), {sort}};
}

Bound Binder::bind(const Expression& expression) {
    switch (expression.kind) {
        case Expression::Kind::null:
            return constant({}, Sort::null);
        case Expression::Kind::truth:
            return constant(Value::of_truth(expression.word == "true"), Sort::truth);
        case Expression::Kind::number: {
            const Value number = number_in(expression.word);
            return constant(number, number.kind() == Value::Kind::real ? Sort::real : Sort::integer);
        }
        case Expression::Kind::text:
            return constant(Value::of_bytes(expression.word), Sort::text);
        case Expression::Kind::field:
            return bind_field(expression);
        case Expression::Kind::operation:
            return bind_operation(expression);
        case Expression::Kind::call:
            return bind_call(expression);
        case Expression::Kind::star:
            break;
    }
    throw Failure("* can only be selected as it is, or counted");
}

std::vector<std::string> Binder::names_within(schema::TypeId id) const {
    const schema::Type& type = schema_.type(id);
    std::vector<std::string> names;
    if (type.kind != schema::Kind::structure && type.kind != schema::Kind::variant) return names;
    for (const auto& part : type.parts) {
        if (!schema::is_notes(schema_, part)) names.push_back(part.name);
    }
    return names;
}

std::vector<Expression> Binder::expand(const Expression& star) const {
    if (star.path.size() > 1 || (star.path.size() == 1 && !find_name(table_names_, star.path[0])))
        throw Failure(fmt::format("{} is not supported in a query. Select the struct itself", excerpt_of(star)));
    std::vector<Expression> fields{{.kind = Expression::Kind::field, .path = {std::string(name_column)}}};
    for (const std::string& name : names_within(state_)) {
        fields.push_back({.kind = Expression::Kind::field, .path = {name}});
        if (name == name_column) fields.back().path = {table_names_[0], name};
    }
    return fields;
}

Form Binder::form_of(schema::TypeId id) const {
    const schema::Type& type = schema_.type(id);
    if (schema::is_integer(type)) return {schema::is_date(type) ? Sort::date : Sort::integer, id};
    if (type.kind == schema::Kind::boolean) return {Sort::truth, id};
    if (type.kind == schema::Kind::floating) return {Sort::real, id};
    return {type.kind == schema::Kind::text ? Sort::text : Sort::composite, id};
}

Bound Binder::bind_field(const Expression& field) {
    std::span<const std::string> steps = field.path;
    if (steps.size() == 1 && steps[0] == name_column) return {add({Op::name}), {Sort::text}};
    if (!find_name(names_within(state_), steps[0])) {
        const std::optional<std::size_t> alias = find_name(alias_names_, steps[0]);
        if (alias && steps.size() == 1) return aliases_[*alias];
        if (steps.size() > 1 && find_name(table_names_, steps[0])) steps = steps.subspan(1);
    }
    if (steps.size() == 1 && steps[0] == name_column && !find_name(names_within(state_), name_column))
        return {add({Op::name}), {Sort::text}};

    FieldPath path;
    schema::TypeId id = state_;
    for (const std::string& step : steps) {
        const schema::Type& type = schema_.type(id);
        const std::vector<std::string> names = names_within(id);
        const std::string holder = path.empty() ? table_names_[0] : boost::join(path, ".");
        if (const std::optional<std::size_t> found = find_name(names, step)) {
            id = schema::find_field(type, path.emplace_back(names[*found]))->type;
        } else if (is_map_by_text(schema_, type)) {
            path.push_back(step);
            id = type.parts[1].type;
        } else if (path.empty() || !names.empty()) {
            throw Failure(fmt::format("{} has no field {}; it has: {}{}", holder, schema::in_quotes(step),
                                      !path.empty()   ? ""
                                      : names.empty() ? "_name"
                                                      : "_name, ",
                                      fmt::join(names, ", ")));
        } else {
            throw Failure(fmt::format("{} has no field {}: its type is {}", holder, schema::in_quotes(step),
                                      schema::describe(type)));
        }
        id = without_optional(schema_, id);
    }
    auto cell = std::ranges::find(fields_, path);
    if (cell == fields_.end()) cell = fields_.insert(cell, path);
    Bound bound{add({Op::cell, static_cast<std::uint32_t>(cell - fields_.begin())}), form_of(id)};
    if (const std::optional<Unit> unit = unit_of(schema_.type(id))) bound.measure.units = {*unit};
    if (schema_.type(id).name.ends_with("since the epoch")) bound.measure.clock = schema_.clock_of(id);
    return bound;
}

std::string Binder::describe(const Expression& expression, const Form& form) const {
    static constexpr auto sorts = std::to_array({"null", "a condition", "an integer", "a real", "text", "a date"});
    if (form.sort != Sort::composite)
        return fmt::format("{} is {}", excerpt_of(expression), sorts.at(static_cast<std::size_t>(form.sort)));
    return fmt::format("{} is a whole {}", excerpt_of(expression), schema::describe(schema_.type(*form.type)));
}

void Binder::require_comparable(const Expression& expression, const Bound& bound, std::string_view user) const {
    if (bound.form.sort == Sort::composite)
        throw Failure(fmt::format("{} needs a single value, but {}", user, describe(expression, bound.form)));
}

void Binder::require_ordered(const Expression& expression, const Bound& bound, std::string_view user) const {
    require_comparable(expression, bound, user);
    const auto is_remark_on_it = [&](const description::Part& remark) {
        return remark.type == bound.form.type && remark.name == detail::number_as_text_remark;
    };
    if (std::ranges::none_of(schema_.remarks(), is_remark_on_it)) return;
    throw Failure(fmt::format(
        "{} cannot use {}, which is a number that is saved as text. Keep it in an integer field too, such as its cents",
        user, excerpt_of(expression)));
}

TermId Binder::bind_condition(const Expression& expression, std::string_view user) {
    const Bound bound = bind(expression);
    if (bound.form.sort > Sort::truth)
        throw Failure(fmt::format("{} needs a condition, but {}", user, describe(expression, bound.form)));
    return bound.term;
}

Bound Binder::bind_number(const Expression& expression, std::string_view user) {
    const Bound bound = bind(expression);
    if (!is_numeric(bound.form))
        throw Failure(fmt::format("{} needs a number, but {}", user, describe(expression, bound.form)));
    return {bound.term, {bound.form.sort == Sort::real ? Sort::real : Sort::integer}, bound.measure};
}

Bound Binder::bind_call(const Expression& call) {
    const Expression& argument = call.operands[0];
    const auto aggregate = [&](Function function, const Bound& of) { return add({Op::negate, of.term}, function); };
    if (call.word == "count") {
        const bool counts_rows = argument.kind == Expression::Kind::star && argument.path.empty();
        const Bound counted = counts_rows ? constant(Value::of_truth(true), Sort::truth) : bind(argument);
        return {aggregate(Function::count, counted), {Sort::integer}};
    }
    if (call.word == "avg") {
        const Bound averaged = bind_number(argument, "avg");
        return {aggregate(Function::avg, averaged), {Sort::real}, averaged.measure};
    }
    const Bound bound = call.word == "sum" ? bind_number(argument, "sum") : bind(argument);
    require_ordered(argument, bound, call.word);
    return {aggregate(call.word == "sum"   ? Function::sum
                      : call.word == "min" ? Function::min
                                           : Function::max,
                      bound),
            bound.form, bound.measure};
}

Bound Binder::bind_operation(const Expression& operation) {
    const std::string& word = operation.word;
    const std::vector<Expression>& operands = operation.operands;
    if (word.find_first_of("+-*/%") == 0) return bind_arithmetic(operation);
    TermId term = 0;
    if (word == "and" || word == "or") {
        term = bind_condition(operands[0], word);
        for (const Expression& next : std::span(operands).subspan(1))
            term = add({word == "and" ? Op::both : Op::either, term, bind_condition(next, word)});
    } else if (word == "not") {
        term = add({Op::negation, bind_condition(operands[0], word)});
    } else if (word == "is null") {
        term = add({Op::is_null, bind(operands[0]).term});
    } else if (word == "in") {
        term = bind_in(operation);
    } else if (word == "like") {
        term = bind_like(operation);
    } else {
        const Bound subject = bind(operands[0]);
        term = compare(word == "between" ? ">=" : word, operands[0], subject, operands[1], bind(operands[1]));
        if (word == "between")
            term = add({Op::both, term, compare("<=", operands[0], subject, operands[2], bind(operands[2]))});
    }
    return {term, {Sort::truth}};
}

Bound Binder::bind_arithmetic(const Expression& operation) {
    static const std::map<std::string, Op> ops{
        {"+", Op::add}, {"-", Op::subtract}, {"*", Op::multiply}, {"/", Op::divide}, {"%", Op::remainder}};
    const Op op = ops.at(operation.word);
    Bound left = bind_number(operation.operands[0], operation.word);
    if (operation.operands.size() == 1)
        return op == Op::add ? left : Bound{add({Op::negate, left.term}), left.form, left.measure};
    const Bound right = bind_number(operation.operands[1], operation.word);
    const Sort sort = std::max(left.form.sort, right.form.sort);
    if (op == Op::remainder && sort == Sort::real)
        throw Failure(fmt::format("% needs integers, but {} has a real", excerpt_of(operation)));
    return {add({op, left.term, right.term}), {sort}, measure_of(op, operation, left.measure, right.measure)};
}

TermId Binder::compare(std::string_view word, const Expression& left, Bound one, const Expression& right, Bound other) {
    make_alike(left, one, right, other);
    if (word.starts_with('>')) std::swap(one, other);
    const Op op = word == "=" ? Op::equal : word == "<>" ? Op::unequal : word.size() == 1 ? Op::less : Op::at_most;
    return add({op, one.term, other.term});
}

void Binder::make_alike(const Expression& left, Bound& one, const Expression& right, Bound& other) {
    require_ordered(left, one, "a comparison");
    require_ordered(right, other, "a comparison");
    require_one_clock(left, one.measure, right, other.measure);
    const auto enum_in = [&](const Form& form) { return form.type ? schema_.enum_of(*form.type) : nullptr; };
    if (schema::have_other_enumerators(enum_in(one.form), enum_in(other.form))) {
        throw Failure(fmt::format("cannot compare them: {} is a {}, and {} is a {}", excerpt_of(left),
                                  enum_in(one.form)->name, excerpt_of(right), enum_in(other.form)->name));
    }
    read_as(one.form, right, other);
    read_as(other.form, left, one);
    if (one.form.sort == Sort::null || other.form.sort == Sort::null) return;
    if (is_numeric(one.form) != is_numeric(other.form))
        throw Failure(
            fmt::format("cannot compare them: {}, and {}", describe(left, one.form), describe(right, other.form)));
    put_in_one_unit(left, one, right, other);
    const auto kind_of = [&](const Form& form) { return form.sort == Sort::date ? schema_.type(*form.type).name : ""; };
    if (kind_of(one.form) == kind_of(other.form)) return;
    one = as_text(one);
    other = as_text(other);
}

// Two times or durations are counted in the largest unit that divides both of theirs.
void Binder::put_in_one_unit(const Expression& left, Bound& one, const Expression& right, Bound& other) {
    if (shared_measure(one.measure, other.measure)) return;
    if (one.measure.is_scaled || other.measure.is_scaled) refuse_unlike_units(left, right);
    const Unit first = one.measure.units.front();
    const Unit second = other.measure.units.front();
    const std::int64_t seconds = std::gcd(first.seconds, second.seconds);
    const std::int64_t counts = std::gcd(first.counts, second.counts);
    const auto scale = [&](Bound& bound, Unit own, Unit others) {
        const Integer factor = Integer{own.seconds / seconds} * (others.counts / counts);
        if (factor == 1) return;
        bound = {add({Op::multiply, bound.term, constant(Value::of_integer(factor), Sort::integer).term}),
                 {bound.form.sort}};
    };
    scale(one, first, second);
    scale(other, second, first);
}

// Text in quotes beside an enum names an enumerator, and beside a date or a time is one.
void Binder::read_as(const Form& form, const Expression& expression, Bound& bound) try {
    if (expression.kind != Expression::Kind::text || !form.type) return;
    const schema::Type& type = schema_.type(*form.type);
    if (const auto unit = unit_of(type);
        unit && type.name.ends_with("since the epoch") && schema_.clock_of(*form.type).empty()) {
        bound = constant(count_of_time(expression.word, *unit, schema::is_integer(type)), form.sort);
        return;
    }
    std::uint64_t bits = 0;
    if (const schema::Enum* const named = schema_.enum_of(*form.type)) {
        bits = schema::number_named(*named, expression.word);
    } else if (form.sort == Sort::date) {
        const std::string unset = schema::spell_date(type, 0);
        const bool is_start = is_start_of_date(expression.word, unset);
        try {
            bits = schema::parse_date(type, expression.word);
        } catch (const schema::BadValue&) {
            if (is_start) return;
            throw;
        }
    } else {
        return;
    }
    const bool is_signed = type.kind == schema::Kind::signed_integer;
    bound = {constant(Value::of_integer(is_signed ? Integer{static_cast<std::int64_t>(bits)} : bits), form.sort).term,
             form};
} catch (const schema::BadValue& bad) {
    throw Failure(bad.what());
}

Bound Binder::as_text(const Bound& bound) {
    if (bound.form.sort != Sort::date) return bound;
    return {add({.op = Op::date_text, .left = bound.term, .data = schema_.type(*bound.form.type).name}), {Sort::text}};
}

TermId Binder::bind_in(const Expression& in) {
    const Bound subject = bind(in.operands[0]);
    std::map<TermId, std::string> sets;  // By the subject, which is another term where it is compared as text.
    std::vector<TermId> tests;
    for (const Expression& item : std::span(in.operands).subspan(1)) {
        Bound one = subject;
        Bound other = bind(item);
        make_alike(in.operands[0], one, item, other);
        if (const Term& term = nodes_[other.term].term; term.op == Op::constant) {
            sets[one.term] += term.data;
        } else {
            tests.push_back(add({Op::equal, one.term, other.term}));
        }
    }
    for (auto& [term, values] : sets) tests.push_back(add({.op = Op::in_set, .left = term, .data = std::move(values)}));
    TermId any = tests[0];
    for (const TermId test : std::span(tests).subspan(1)) any = add({Op::either, any, test});
    return any;
}

TermId Binder::bind_like(const Expression& like) {
    const Bound subject = as_text(bind(like.operands[0]));
    if (subject.form.sort != Sort::text && subject.form.sort != Sort::null)
        throw Failure(fmt::format("like needs text, but {}", describe(like.operands[0], subject.form)));
    for (const Expression& operand : std::span(like.operands).subspan(1)) {
        if (operand.kind == Expression::Kind::null) return constant({}, Sort::null).term;
        if (operand.kind != Expression::Kind::text)
            throw Failure(fmt::format("like needs a pattern in single quotes, and not {}", excerpt_of(operand)));
    }
    const std::string& written = like.operands[1].word;
    if (written.size() > limits::pattern_bytes)
        throw Failure(fmt::format("the pattern of like may have {} bytes", limits::pattern_bytes));
    const std::string escape = like.operands.size() == 3 ? like.operands[2].word : "";
    std::size_t letters = 0;
    if (like.operands.size() == 3 && !is_like(escape, "_", letters))
        throw Failure("the escape of like must be one character");
    return add({.op = Op::like, .left = subject.term, .data = pattern_of(written, escape)});
}

}  // namespace tandem::query::sql
