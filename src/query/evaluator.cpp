#include "query/evaluator.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "module/schema/calendar.hpp"
#include "query/failure.hpp"

namespace tandem::query {
namespace {

bool comes_before(const Value& left, const Value& right) {
    return std::is_lt(compare(left, right));
}

Value integer_result(Op op, Integer left, Integer right) {
    Integer result = 0;
    bool overflows = false;
    if (op == Op::add) {
        overflows = __builtin_add_overflow(left, right, &result);
    } else if (op == Op::subtract) {
        overflows = __builtin_sub_overflow(left, right, &result);
    } else if (op == Op::multiply) {
        overflows = __builtin_mul_overflow(left, right, &result);
    } else if (right == 0) {
        return {};
    } else if (right == -1) {  // The least integer would trap.
        overflows = op == Op::divide && __builtin_sub_overflow(0, left, &result);
    } else if (is_narrow(left) && is_narrow(right)) {  // Dividing 128 bits is a call, and several times slower.
        const auto dividend = static_cast<std::int64_t>(left);
        const auto divisor = static_cast<std::int64_t>(right);
        result = op == Op::divide ? dividend / divisor : dividend % divisor;
    } else {
        result = op == Op::divide ? left / right : left % right;
    }
    if (overflows) refuse_overflow();
    return Value::of_integer(result);
}

Value real_result(Op op, double left, double right) {
    if (op == Op::add) return Value::of_real(left + right);
    if (op == Op::subtract) return Value::of_real(left - right);
    if (op == Op::multiply) return Value::of_real(left * right);
    return right == 0 ? Value() : Value::of_real(left / right);
}

Value combine(Op op, const Value& left, const Value& right) {
    if (left.is_null() || right.is_null()) return {};
    switch (op) {
        case Op::equal:
            return Value::of_truth(std::is_eq(compare(left, right)));
        case Op::unequal:
            return Value::of_truth(std::is_neq(compare(left, right)));
        case Op::less:
            return Value::of_truth(std::is_lt(compare(left, right)));
        case Op::at_most:
            return Value::of_truth(std::is_lteq(compare(left, right)));
        default:
            const bool are_whole = left.kind() == Value::Kind::integer && right.kind() == Value::Kind::integer;
            return are_whole ? integer_result(op, left.integer(), right.integer())
                             : real_result(op, left.real(), right.real());
    }
}

[[noreturn]] void refuse_long_search() {
    throw Failure(
        fmt::format("like may compare {} MiB of text in one row, and this query needs more. Use fewer patterns",
                    limits::letters_in_row >> 20U));
}

char lower(char letter) {
    return letter >= 'A' && letter <= 'Z' ? static_cast<char>(letter - 'A' + 'a') : letter;
}

std::size_t after_character(std::string_view text, std::size_t at) {
    for (++at; at < text.size() && (static_cast<unsigned char>(text[at]) & 0xC0U) == 0x80U;) ++at;
    return at;
}

}  // namespace

void refuse_overflow() {
    throw Failure("integer overflow: a result does not fit in 128 bits. Multiply by 1.0 to compute with reals");
}

// After a mismatch it is enough to let the latest % take one more character.
bool is_like(std::string_view text, std::string_view pattern, std::size_t& letters) {
    std::size_t at = 0;
    std::size_t next = 0;
    std::size_t after_percent = 0;
    std::size_t percent_ends = 0;
    while (at < text.size()) {
        if (++letters > limits::letters_in_row) refuse_long_search();
        const bool has_next = next < pattern.size();
        const std::size_t literal = next + (has_next && pattern[next] == '\\' ? 1 : 0);
        if (has_next && pattern[next] == '%') {
            after_percent = ++next;
            percent_ends = at;
            if (next == pattern.size()) return true;
            // What is left can only match the end, if it is all plain letters.
            const auto is_special = [](char letter) { return letter == '%' || letter == '_' || letter == '\\'; };
            const std::string_view ending = pattern.substr(next);
            if (std::ranges::none_of(ending, is_special) && ending.size() <= text.size() - at)
                return std::ranges::equal(text.substr(text.size() - ending.size()), ending, {}, lower, lower);
        } else if (has_next && pattern[next] == '_') {
            ++next;
            at = after_character(text, at);
        } else if (literal < pattern.size() && lower(pattern[literal]) == lower(text[at])) {
            next = literal + 1;
            ++at;
        } else if (after_percent != 0) {
            next = after_percent;
            at = percent_ends = after_character(text, percent_ends);
        } else {
            return false;
        }
    }
    return pattern.find_first_not_of('%', next) == std::string_view::npos;
}

Evaluator::Evaluator(const std::vector<Term>& terms) {
    for (const Term& term : terms) {
        Step& step =
            steps_.emplace_back(Step{.op = term.op, .left = term.left, .right = term.right, .data = term.data});
        wire::Reader values(term.data);
        if (term.op == Op::constant) step.constant = get_value(values);
        while (term.op == Op::in_set && !values.done()) step.set.push_back(get_value(values));
        std::ranges::sort(step.set, comes_before);
    }
}

Value Evaluator::compute(TermId id, const Row& row) {
    Step& step = steps_[id];
    if (step.op == Op::name) return Value::of_bytes(row.name);
    const Value left = value_of(step.left, row);
    letters_ += left.bytes().size() / 32;  // Whole blocks are compared at a time.
    if (step.op < Op::add) return apply(step, left);
    if (step.op < Op::both) return combine(step.op, left, value_of(step.right, row));
    const auto decides = [&](const Value& side) { return step.op == Op::both ? side.is_false() : side.is_true(); };
    if (decides(left)) return left;
    const Value right = value_of(step.right, row);
    return left.is_null() && !decides(right) ? left : right;
}

Value Evaluator::apply(Step& step, const Value& operand) {
    if (step.op == Op::is_null) return Value::of_truth(operand.is_null());
    if (operand.is_null()) return {};
    switch (step.op) {
        case Op::negate:
            return combine(Op::subtract, Value::of_integer(0), operand);
        case Op::negation:
            return Value::of_truth(operand.is_false());
        case Op::in_set:
            if (std::ranges::binary_search(step.set, operand, comes_before)) return Value::of_truth(true);
            return !step.set.empty() && step.set.front().is_null() ? Value() : Value::of_truth(false);
        case Op::like:
            return Value::of_truth(is_like(operand.bytes(), step.data, letters_));
        default:
            step.text =
                schema::spell_date({.name = std::string(step.data)}, static_cast<std::uint64_t>(operand.integer()));
            return Value::of_bytes(step.text);
    }
}

}  // namespace tandem::query
