// A query whose names and types have been checked, in the form in which a gateway gives it to every shard. It is
// logged, but nothing that a replay yields depends on it.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/wire.hpp"

namespace tandem::query {

using TermId = std::uint32_t;  // A place in a list of terms.

enum class Op : std::uint8_t {
    constant,  // `data` is its value.
    name,      // Of the process.
    cell,      // `left` is its place in the row.
    // These have the operand `left`.
    negate,
    negation,
    is_null,
    in_set,     // `data` is its values.
    like,       // `data` is the pattern, in which a backslash escapes.
    date_text,  // `data` is the date's unit.
    // These have `right` too.
    add,
    subtract,
    multiply,
    divide,
    remainder,
    equal,
    unequal,
    less,
    at_most,
    both,
    either,
};

// Its operands come before it in the list.
struct Term {
    Op op = Op::constant;
    std::uint32_t left = 0;
    TermId right = 0;
    std::string data;
    friend bool operator==(const Term&, const Term&) = default;
};

using FieldPath = std::vector<std::string>;

enum class Function : std::uint8_t { count, sum, min, max, avg };

struct Aggregate {
    Function function = Function::count;
    TermId argument = 0;
    friend bool operator==(const Aggregate&, const Aggregate&) = default;
};

struct SortKey {
    TermId term = 0;
    bool descends = false;
    bool has_nulls_first = true;
};

struct Plan {
    wire::Fixed64 module{};  // The query is about states as this module has them.
    std::string type;
    std::string prefix;             // Of the names. It starts with the type and a slash.
    std::vector<FieldPath> fields;  // The cells of a process's row.
    std::vector<Term> terms;
    std::optional<TermId> name_filter;  // It needs no cell, so a process that fails it is never read.
    std::optional<TermId> filter;

    bool is_grouped = false;
    std::vector<TermId> keys;
    std::vector<Aggregate> aggregates;
    std::vector<Term> group_terms;  // The cells of a group's row are its keys and then its aggregates.

    // These two are among the group's terms, if the query is grouped.
    std::vector<TermId> outputs;
    std::vector<SortKey> order;
    std::optional<std::uint64_t> limit;
};

// About how many terms are worked out for a process or a group, at most. One that two others use counts twice.
std::size_t steps_per_row(const Plan& plan);

// Empty unless the bytes are a plan that can be run without reading outside any of its lists.
std::optional<Plan> decode_plan(ByteView bytes);

}  // namespace tandem::query
