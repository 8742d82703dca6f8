// The part of SQL that a query may use, as a tree whose names mean nothing yet. PostgreSQL's own parser reads the text.
#pragma once

#include <optional>
#include <string>
#include <vector>

namespace tandem::query::sql {

struct Expression {
    enum class Kind : std::uint8_t {
        null,
        truth,      // `word` is "true" or "false".
        number,     // `word` has it as it was written.
        text,       // `word` is the text.
        field,      // At `path`.
        star,       // Behind `path`.
        operation,  // `word` is its operator, such as "+", "and", "not", "in", "between", "like" or "is null".
        call,       // Of the aggregate `word`.
    };

    Kind kind = Kind::null;
    std::string word;
    std::vector<Expression> operands;
    std::vector<std::string> path;
    std::size_t location = 0;  // Of the path or the operator, for the parser alone.
};

struct Output {
    Expression expression;
    std::string alias;
};

struct Ordering {
    Expression expression;
    bool descends = false;
    std::optional<bool> has_nulls_first;
};

struct Select {
    std::vector<Output> outputs;
    std::string table;
    std::string table_alias;
    std::optional<Expression> where;
    std::vector<Expression> group_by;
    std::vector<Ordering> order_by;
    std::optional<Expression> limit;
};

// Names keep their case. Throws a Failure that names whatever is wrong or not supported.
Select parse(std::string_view text);

// As it could be written.
std::string spell(const Expression& expression);

}  // namespace tandem::query::sql
