// Works out terms for one row, with SQL's logic of three values. Where databases differ it does as SQLite does, except
// that integers never turn into reals: past 128 bits they throw a Failure.
#pragma once

#include <span>

#include "module/schema/schema.hpp"
#include "query/plan.hpp"
#include "query/value.hpp"

namespace tandem::query {

struct Row {
    ByteView name;
    std::span<const Value> cells;
};

class Evaluator {
public:
    // The terms must outlive it.
    explicit Evaluator(const std::vector<Term>& terms);

    // Its bytes last until the next row.
    Value value_of(TermId id, const Row& row) {
        const Step& step = steps_[id];
        if (step.op == Op::cell) return row.cells[step.left];
        return step.op == Op::constant ? step.constant : compute(id, row);
    }

    // About how many bytes of text have been compared since the last call. Call it after each row.
    std::size_t take_letters() { return std::exchange(letters_, 0); }

private:
    struct Step {
        Value constant;
        Op op = Op::constant;
        std::uint32_t left = 0;
        TermId right = 0;
        ByteView data;
        std::vector<Value> set;  // Sorted.
        std::string text;        // Of the latest date.
    };

    Value compute(TermId id, const Row& row);
    Value apply(Step& step, const Value& operand);

    std::vector<Step> steps_;
    std::size_t letters_ = 0;
};

// It ignores the case of ASCII letters, as SQLite does. It adds to the `letters` that have been compared, and throws a
// Failure once those pass their limit.
bool is_like(std::string_view text, std::string_view pattern, std::size_t& letters);

[[noreturn]] void refuse_overflow();

}  // namespace tandem::query
