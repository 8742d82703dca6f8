#include "query/sql/syntax.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <map>
#include <span>
#include <utility>

#include "query/failure.hpp"
#include "query/sql/pg_tree.hpp"

namespace tandem::query::sql {
namespace {

using Node = PgQuery__Node;
using Nodes = std::span<Node* const>;
using Kind = Expression::Kind;

[[noreturn]] void unsupported(std::string_view what) {
    throw Failure(fmt::format("{} is not supported in a query", what));
}

void refuse_if(bool is_there, std::string_view what) {
    if (is_there) unsupported(what);
}

// Such as "case_expr" or "delete_stmt".
std::string kind_of(const Node& node) {
    const auto* const field = protobuf_c_message_descriptor_get_field(node.base.descriptor, node.node_case);
    return field == nullptr ? "nothing" : field->name;
}

[[noreturn]] void unsupported(const Node& node) {
    static const std::map<std::string, std::string_view> known{
        {"a_array_expr", "array"},
        {"a_indirection", "an index, or a dot after a bracket,"},
        {"boolean_test", "is true, is false or is unknown"},
        {"case_expr", "case"},
        {"coalesce_expr", "the function coalesce"},
        {"collate_clause", "collate"},
        {"grouping_set", "rollup, cube or grouping sets"},
        {"join_expr", "join"},
        {"min_max_expr", "the function greatest or least"},
        {"param_ref", "a parameter"},
        {"range_function", "a function in from"},
        {"range_subselect", "a subquery"},
        {"range_table_sample", "tablesample"},
        {"row_expr", "a row of values"},
        {"sub_link", "a subquery"},
        {"type_cast", "cast, or a constant with a type such as date or interval,"}};
    const std::string kind = kind_of(node);
    if (kind == "sqlvalue_function" || kind == "set_to_default")
        throw Failure(
            fmt::format("user, default, current_date and their like are not supported. {}", hint_on_keywords));
    const auto found = known.find(kind);
    unsupported(found != known.end() ? std::string(found->second) : boost::replace_all_copy(kind, "_", " "));
}

std::string last_name(Nodes names) {
    return names.back()->string->sval;
}

Expression operation(std::string word, std::vector<Expression> operands, int location) {
    return {Kind::operation, std::move(word), std::move(operands), {}, static_cast<std::size_t>(location)};
}

Expression negated_if(bool is_negated, Expression expression) {
    if (!is_negated) return expression;
    Expression negation = operation("not", {}, static_cast<int>(expression.location));
    negation.operands.push_back(std::move(expression));
    return negation;
}

Expression expression_of(const Node& node);

// Each side may be missing, or a list.
std::vector<Expression> expressions_of(Nodes nodes) {
    std::vector<Expression> expressions;
    for (const Node* const node : nodes) {
        if (node == nullptr) continue;
        if (node->node_case != PG_QUERY__NODE__NODE_LIST) {
            expressions.push_back(expression_of(*node));
            continue;
        }
        std::ranges::move(expressions_of({node->list->items, node->list->n_items}), std::back_inserter(expressions));
    }
    return expressions;
}

Expression constant_of(const PgQuery__AConst& constant) {
    switch (constant.isnull != 0 ? PG_QUERY__A__CONST__VAL__NOT_SET : constant.val_case) {
        case PG_QUERY__A__CONST__VAL__NOT_SET:
            return {};
        case PG_QUERY__A__CONST__VAL_IVAL:
            return {Kind::number, std::to_string(constant.ival->ival)};
        case PG_QUERY__A__CONST__VAL_FVAL:
            return {Kind::number, constant.fval->fval};
        case PG_QUERY__A__CONST__VAL_BOOLVAL:
            return {Kind::truth, constant.boolval->boolval != 0 ? "true" : "false"};
        case PG_QUERY__A__CONST__VAL_SVAL:
            return {Kind::text, constant.sval->sval};
        default:
            unsupported("a string of bits");
    }
}

Expression field_of(const PgQuery__ColumnRef& column) {
    Expression field{.kind = Kind::field, .location = static_cast<std::size_t>(column.location)};
    for (const Node* const step : Nodes(column.fields, column.n_fields)) {
        if (step->node_case == PG_QUERY__NODE__NODE_STRING) {
            field.path.emplace_back(step->string->sval);
        } else {
            field.kind = Kind::star;
        }
    }
    return field;
}

// Its operands are the text, the pattern and perhaps an escape.
Expression like_of(const PgQuery__AExpr& like) {
    const PgQuery__FuncCall* const call =
        like.rexpr->node_case == PG_QUERY__NODE__NODE_FUNC_CALL ? like.rexpr->func_call : nullptr;
    if (call == nullptr || last_name({call->funcname, call->n_funcname}) != "like_escape" || call->n_args != 2)
        return operation("like", expressions_of(std::array{like.lexpr, like.rexpr}), like.location);
    return operation("like", expressions_of(std::array{like.lexpr, call->args[0], call->args[1]}), like.location);
}

Expression operation_of(const PgQuery__AExpr& applied) {
    static constexpr auto operators =
        std::to_array<std::string_view>({"+", "-", "*", "/", "%", "=", "<>", "<", "<=", ">", ">="});
    const std::string name = last_name({applied.name, applied.n_name});
    const auto operands = [&] { return expressions_of(std::array{applied.lexpr, applied.rexpr}); };
    switch (applied.kind) {
        case PG_QUERY__A__EXPR__KIND__AEXPR_OP:
            refuse_if(
                std::ranges::count(operators, name) == 0 || (applied.lexpr == nullptr && name != "-" && name != "+"),
                "the operator " + name);
            return operation(name, operands(), applied.location);
        case PG_QUERY__A__EXPR__KIND__AEXPR_IN:
            return negated_if(name != "=", operation("in", operands(), applied.location));
        case PG_QUERY__A__EXPR__KIND__AEXPR_LIKE:
            return negated_if(name != "~~", like_of(applied));
        case PG_QUERY__A__EXPR__KIND__AEXPR_BETWEEN:
        case PG_QUERY__A__EXPR__KIND__AEXPR_NOT_BETWEEN:
            return negated_if(name != "BETWEEN", operation("between", operands(), applied.location));
        case PG_QUERY__A__EXPR__KIND__AEXPR_OP_ANY:
        case PG_QUERY__A__EXPR__KIND__AEXPR_OP_ALL:
            unsupported("any or all");
        case PG_QUERY__A__EXPR__KIND__AEXPR_DISTINCT:
        case PG_QUERY__A__EXPR__KIND__AEXPR_NOT_DISTINCT:
            unsupported("is distinct from");
        case PG_QUERY__A__EXPR__KIND__AEXPR_NULLIF:
            unsupported("the function nullif");
        case PG_QUERY__A__EXPR__KIND__AEXPR_ILIKE:
            throw Failure("ilike is not supported in a query. Use like, which ignores the case of ASCII letters");
        case PG_QUERY__A__EXPR__KIND__AEXPR_SIMILAR:
            unsupported("similar to");
        default:
            unsupported("between symmetric");
    }
}

Expression call_of(const PgQuery__FuncCall& call) {
    static constexpr auto aggregates = std::to_array<std::string_view>({"count", "sum", "min", "max", "avg"});
    const std::string name = boost::to_lower_copy(last_name({call.funcname, call.n_funcname}));
    refuse_if(call.over != nullptr, "a window, with over,");
    if (std::ranges::count(aggregates, name) == 0) {
        throw Failure(fmt::format("the function {} is not supported in a query, which has {}", name,
                                  fmt::join(aggregates, ", ")));
    }
    refuse_if(call.agg_distinct != 0, "distinct");
    refuse_if(call.agg_filter != nullptr, "filter");
    refuse_if(call.n_agg_order != 0, "order by within an aggregate");
    refuse_if(call.func_variadic != 0, "variadic");
    if (call.agg_star != 0 && name == "count") return {Kind::call, name, {{Kind::star}}};
    if (call.n_args != 1) throw Failure(fmt::format("{} takes one value", name));
    return {Kind::call, name, expressions_of({call.args, call.n_args})};
}

Expression expression_of(const Node& node) {
    switch (node.node_case) {
        case PG_QUERY__NODE__NODE_A_CONST:
            return constant_of(*node.a_const);
        case PG_QUERY__NODE__NODE_COLUMN_REF:
            return field_of(*node.column_ref);
        case PG_QUERY__NODE__NODE_A_EXPR:
            return operation_of(*node.a_expr);
        case PG_QUERY__NODE__NODE_FUNC_CALL:
            return call_of(*node.func_call);
        case PG_QUERY__NODE__NODE_NULL_TEST:
            return negated_if(
                node.null_test->nulltesttype == PG_QUERY__NULL_TEST_TYPE__IS_NOT_NULL,
                operation("is null", expressions_of({&node.null_test->arg, 1}), node.null_test->location));
        case PG_QUERY__NODE__NODE_BOOL_EXPR: {
            const PgQuery__BoolExpr& logic = *node.bool_expr;
            const char* const word = logic.boolop == PG_QUERY__BOOL_EXPR_TYPE__AND_EXPR  ? "and"
                                     : logic.boolop == PG_QUERY__BOOL_EXPR_TYPE__OR_EXPR ? "or"
                                                                                         : "not";
            return operation(word, expressions_of({logic.args, logic.n_args}), logic.location);
        }
        default:
            unsupported(node);
    }
}

void refuse_other_clauses(const PgQuery__SelectStmt& select) {
    refuse_if(select.with_clause != nullptr, "with");
    refuse_if(select.op == PG_QUERY__SET_OPERATION__SETOP_UNION, "union");
    refuse_if(select.op == PG_QUERY__SET_OPERATION__SETOP_INTERSECT, "intersect");
    refuse_if(select.op == PG_QUERY__SET_OPERATION__SETOP_EXCEPT, "except");
    refuse_if(select.n_values_lists != 0, "values");
    refuse_if(select.n_distinct_clause != 0 || select.group_distinct != 0, "distinct");
    refuse_if(select.into_clause != nullptr, "into");
    refuse_if(select.n_from_clause > 1, "a join of several tables");
    refuse_if(select.having_clause != nullptr, "having");
    refuse_if(select.n_window_clause != 0, "window");
    refuse_if(select.limit_offset != nullptr, "offset");
    refuse_if(select.limit_option == PG_QUERY__LIMIT_OPTION__LIMIT_OPTION_WITH_TIES, "with ties");
    refuse_if(select.n_locking_clause != 0, "for update or for share");
}

void read_table(const PgQuery__SelectStmt& select, Select& into) {
    if (select.n_from_clause == 0) throw Failure("a query needs from, with a type of process");
    if (select.from_clause[0]->node_case != PG_QUERY__NODE__NODE_RANGE_VAR) unsupported(*select.from_clause[0]);
    const PgQuery__RangeVar& table = *select.from_clause[0]->range_var;
    refuse_if(*table.schemaname != '\0', "a schema's name before a table");
    into.table = table.relname;
    if (table.alias == nullptr) return;
    refuse_if(table.alias->n_colnames != 0, "renaming a table's columns");
    into.table_alias = table.alias->aliasname;
}

Ordering ordering_of(const PgQuery__SortBy& by) {
    refuse_if(by.n_use_op != 0, "order by with using");
    Ordering ordering{expression_of(*by.node), by.sortby_dir == PG_QUERY__SORT_BY_DIR__SORTBY_DESC};
    if (by.sortby_nulls != PG_QUERY__SORT_BY_NULLS__SORTBY_NULLS_DEFAULT)
        ordering.has_nulls_first = by.sortby_nulls == PG_QUERY__SORT_BY_NULLS__SORTBY_NULLS_FIRST;
    return ordering;
}

// The word of an `in`, `between`, `like` or `is null`, which may have its own `not`. Empty for anything else.
std::string_view test_in(const Expression& expression) {
    if (expression.kind != Kind::operation) return {};
    if (expression.word == "not")
        return expression.operands[0].location == expression.location ? test_in(expression.operands[0]) : "";
    const std::string& word = expression.word;
    return word == "in" || word == "between" || word == "like" || word == "is null" ? std::string_view(word) : "";
}

bool is_infix(const Expression& expression) {
    return expression.kind == Kind::operation && expression.operands.size() == 2 &&
           expression.word.find_first_of("+-*/%=<>") == 0;
}

// In SQLite those four bind as `=` does, but in PostgreSQL `is null` binds more loosely and the others more tightly. A
// query must not depend on which of the two its author has in mind.
void require_one_reading(const PgTree& tree, const Expression& outer) {
    if (!is_infix(outer)) return;
    const auto is_bare = [&](const Expression& inner) {
        return tree.open_brackets_at(inner.location) == tree.open_brackets_at(outer.location);
    };
    const auto refuse_if_bare_test = [&](const Expression& inner) {
        if (test_in(inner).empty() || !is_bare(inner)) return;
        throw Failure(fmt::format("databases differ on whether {} or {} binds first: put one of them in brackets",
                                  outer.word, test_in(inner)));
    };
    // The bracket of its list ends an `in`.
    if (outer.word != "=" && outer.word != "<>" && test_in(outer.operands[0]) != "in")
        refuse_if_bare_test(outer.operands[0]);
    const Expression* first = &outer.operands[1];
    while (is_infix(*first) && is_bare(*first)) first = first->operands.data();
    refuse_if_bare_test(*first);
}

// With what the tree does not have: the brackets, and the names as they were written.
void finish_reading(const PgTree& tree, Expression& expression) {
    require_one_reading(tree, expression);
    for (std::optional<std::size_t> location = expression.location; std::string & step : expression.path)
        step = tree.as_written(step, std::exchange(location, std::nullopt));
    for (Expression& operand : expression.operands) finish_reading(tree, operand);
}

void finish_reading(const PgTree& tree, Select& select) {
    select.table = tree.as_written(select.table);
    select.table_alias = tree.as_written(select.table_alias);
    for (auto& [expression, alias] : select.outputs) {
        finish_reading(tree, expression);
        alias = tree.as_written(alias);
    }
    if (select.where) finish_reading(tree, *select.where);
    for (Expression& key : select.group_by) finish_reading(tree, key);
    for (Ordering& ordering : select.order_by) finish_reading(tree, ordering.expression);
}

std::string spell_operand(const Expression& operand) {
    return operand.kind == Kind::operation ? '(' + spell(operand) + ')' : spell(operand);
}

std::string spell_operation(const Expression& operation) {
    const std::string& word = operation.word;
    std::vector<std::string> parts;
    std::ranges::transform(operation.operands, std::back_inserter(parts), spell_operand);
    if (word == "is null") return parts[0] + " is null";
    if (word == "in") return fmt::format("{} in ({})", parts[0], fmt::join(std::span(parts).subspan(1), ", "));
    if (word == "between") return fmt::format("{} between {} and {}", parts[0], parts[1], parts[2]);
    if (word == "like" && parts.size() == 3) return fmt::format("{} like {} escape {}", parts[0], parts[1], parts[2]);
    if (parts.size() == 1) return word + (word == "not" ? " " : "") + parts[0];
    return boost::join(parts, ' ' + word + ' ');
}

}  // namespace

Select parse(std::string_view text) {
    const PgTree tree = parse_with_postgres(text);
    if (tree.result->n_stmts == 0) throw Failure("the query is empty");
    if (tree.result->n_stmts > 1) throw Failure("give one query at a time");
    const Node& statement = *tree.result->stmts[0]->stmt;
    if (statement.node_case != PG_QUERY__NODE__NODE_SELECT_STMT) {
        const std::string kind = boost::replace_all_copy(boost::erase_last_copy(kind_of(statement), "_stmt"), "_", " ");
        throw Failure(fmt::format("{} is not supported: a query is a select, and changes nothing", kind));
    }
    const PgQuery__SelectStmt& select = *statement.select_stmt;
    refuse_other_clauses(select);
    Select parsed;
    read_table(select, parsed);
    if (select.n_target_list == 0) throw Failure("a query must select something");
    for (const Node* const target : Nodes(select.target_list, select.n_target_list))
        parsed.outputs.push_back({expression_of(*target->res_target->val), target->res_target->name});
    if (select.where_clause != nullptr) parsed.where = expression_of(*select.where_clause);
    parsed.group_by = expressions_of({select.group_clause, select.n_group_clause});
    for (const Node* const by : Nodes(select.sort_clause, select.n_sort_clause))
        parsed.order_by.push_back(ordering_of(*by->sort_by));
    if (select.limit_count != nullptr) parsed.limit = expression_of(*select.limit_count);
    finish_reading(tree, parsed);
    return parsed;
}

std::string spell(const Expression& expression) {
    switch (expression.kind) {
        case Kind::null:
            return "null";
        case Kind::text:
            return '\'' + boost::replace_all_copy(expression.word, "'", "''") + '\'';
        case Kind::field:
            return boost::join(expression.path, ".");
        case Kind::star:
            return expression.path.empty() ? "*" : boost::join(expression.path, ".") + ".*";
        case Kind::operation:
            return spell_operation(expression);
        case Kind::call:
            return fmt::format("{}({})", expression.word, spell(expression.operands[0]));
        default:
            return expression.word;
    }
}

}  // namespace tandem::query::sql
