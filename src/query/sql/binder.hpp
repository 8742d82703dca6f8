// Gives a query's expressions their meaning: finds each field in the state's type, checks the types of operands, and
// turns the result into terms. Equal expressions get the same term. Whatever is wrong throws a Failure.
#pragma once

#include <map>

#include "query/answer.hpp"
#include "query/sql/syntax.hpp"
#include "query/sql/units.hpp"

namespace tandem::query::sql {

struct Bound {
    TermId term = 0;
    Form form;
    Measure measure;
};

// The one name that matches exactly, or else the only one that differs just in case. Empty if there is none.
std::optional<std::size_t> find_name(const std::vector<std::string>& names, std::string_view wanted);

class Binder {
public:
    // A term, or an aggregate of the term `left`.
    struct Node {
        Term term;
        std::optional<Function> function;
        bool needs_cells = false;
    };

    // `table_names` may stand before a field.
    Binder(const schema::Schema& schema, schema::TypeId state, std::vector<std::string> table_names);

    Bound bind(const Expression& expression);
    // One that is true, false or null. `user` is for the message.
    TermId bind_condition(const Expression& expression, std::string_view user);
    TermId add(Term term, std::optional<Function> function = {});
    // From now on the name stands for that, unless the state has such a field.
    void add_alias(const std::string& name, const Bound& bound);

    // The fields for which a star stands.
    [[nodiscard]] std::vector<Expression> expand(const Expression& star) const;
    void require_comparable(const Expression& expression, const Bound& bound, std::string_view user) const;
    // Whether its values also sort and compare as what they stand for.
    void require_ordered(const Expression& expression, const Bound& bound, std::string_view user) const;

    [[nodiscard]] const Node& node(TermId id) const { return nodes_[id]; }
    [[nodiscard]] bool has_aggregates() const { return has_aggregates_; }
    [[nodiscard]] const std::vector<FieldPath>& fields() const { return fields_; }

private:
    Bound constant(const Value& value, Form::Sort sort);
    Bound bind_field(const Expression& field);
    Bound bind_call(const Expression& call);
    Bound bind_operation(const Expression& operation);
    Bound bind_number(const Expression& expression, std::string_view user);
    Bound bind_arithmetic(const Expression& operation);
    TermId bind_in(const Expression& in);
    TermId bind_like(const Expression& like);
    TermId compare(std::string_view word, const Expression& left, Bound one, const Expression& right, Bound other);
    void make_alike(const Expression& left, Bound& one, const Expression& right, Bound& other);
    void put_in_one_unit(const Expression& left, Bound& one, const Expression& right, Bound& other);
    void read_as(const Form& form, const Expression& expression, Bound& bound);
    Bound as_text(const Bound& bound);

    [[nodiscard]] std::vector<std::string> names_within(schema::TypeId id) const;
    [[nodiscard]] Form form_of(schema::TypeId id) const;
    [[nodiscard]] std::string describe(const Expression& expression, const Form& form) const;

    const schema::Schema& schema_;
    schema::TypeId state_;
    std::vector<std::string> table_names_;
    std::vector<std::string> alias_names_;
    std::vector<Bound> aliases_;
    std::vector<FieldPath> fields_;
    std::vector<Node> nodes_;
    std::map<std::string, TermId> by_encoding_;
    bool has_aggregates_ = false;
};

}  // namespace tandem::query::sql
