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
    static Value apply(Step& step, const Value& operand);

    std::vector<Step> steps_;
};

// It ignores the case of ASCII letters, as SQLite does.
bool is_like(std::string_view text, std::string_view pattern);

[[noreturn]] void refuse_overflow();

}  // namespace tandem::query
