#include "query/sql/planner.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/join.hpp>
#include <charconv>

#include "query/sql/binder.hpp"

namespace tandem::query::sql {
namespace {

const schema::Process& find_type(const schema::Schema& schema, const std::string& table) {
    std::vector<std::string> names;
    std::ranges::transform(schema.processes(), std::back_inserter(names), &schema::Process::name);
    const std::optional<std::size_t> found = find_name(names, table);
    if (!found) throw Failure(schema::explain_unknown_process(schema, table));
    return schema.processes()[*found];
}

std::optional<std::uint64_t> count_in(const Expression& expression) {
    std::uint64_t count = 0;
    const char* const end = expression.word.data() + expression.word.size();
    const auto [stop, error] = std::from_chars(expression.word.data(), end, count);
    if (expression.kind != Expression::Kind::number || error != std::errc{} || stop != end) return std::nullopt;
    return count;
}

class Planner {
public:
    Planner(const Select& select, const schema::Schema& schema, const schema::Process& type)
        : select_(select), binder_(schema, type.state, {type.name, select.table_alias}) {
        query_.schema = &schema;
        plan_.type = type.name;
        plan_.prefix = type.name + '/';
    }

    Query plan() && {
        bind_outputs();
        if (select_.where) add_filter(binder_.bind_condition(*select_.where, "where"));
        for (const Expression& key : select_.group_by) keys_.push_back(bind_key(key, "group by"));
        for (const auto& [key, descends, has_nulls_first] : select_.order_by)
            plan_.order.push_back({bind_key(key, "order by"), descends, has_nulls_first.value_or(!descends)});
        for (const TermId key : keys_) {
            plan_.keys.push_back(for_process(key, "group by"));
            plan_.order.push_back({key});
        }
        plan_.is_grouped = !keys_.empty() || binder_.has_aggregates();
        for (const Bound& output : outputs_) plan_.outputs.push_back(for_answer(output.term));
        for (SortKey& key : plan_.order) key.term = for_answer(key.term);
        plan_.fields = binder_.fields();
        read_limit();
        if (steps_per_row(plan_) > limits::terms)
            throw Failure(fmt::format("the query takes more than the {} steps that a row may", limits::terms));
        return std::move(query_);
    }

private:
    void bind_outputs() {
        for (const auto& [expression, alias] : select_.outputs) {
            if (expression.kind != Expression::Kind::star) {
                add_output(expression, alias);
                continue;
            }
            for (const Expression& field : binder_.expand(expression)) add_output(field, {});
        }
        for (std::size_t place = 0; place < outputs_.size(); ++place)
            binder_.add_alias(aliases_[place], outputs_[place]);
    }

    void add_output(const Expression& expression, const std::string& alias) {
        if (outputs_.size() == limits::words)
            throw Failure(fmt::format("a query may select {} columns", limits::words));
        const Bound bound = outputs_.emplace_back(binder_.bind(expression));
        aliases_.push_back(alias);
        const bool is_field = expression.kind == Expression::Kind::field;
        const std::string first = !alias.empty() ? alias : is_field ? name_of(bound.term) : spell(expression);
        // An object cannot have two members of one name.
        std::string name = first;
        for (int& uses = uses_of_names_[first]; ++uses > 1;) {
            name = fmt::format("{}_{}", first, uses);
            if (uses_of_names_.try_emplace(name, 1).second) break;
        }
        query_.columns.push_back({name, bound.form});
    }

    [[nodiscard]] std::string name_of(TermId field) const {
        const Term& term = binder_.node(field).term;
        return term.op == Op::name ? "_name" : boost::join(binder_.fields()[term.left], ".");
    }

    // A number stands for that output. So does an alias, which in `order by` even hides a field.
    TermId bind_key(const Expression& key, std::string_view clause) {
        std::optional<std::size_t> place;
        if (key.kind == Expression::Kind::number) {
            place = count_in(key).value_or(0) - 1;
            if (*place >= outputs_.size())
                throw Failure(
                    fmt::format("{} {} names none of the query's {} columns", clause, key.word, outputs_.size()));
        } else if (clause == "order by" && key.kind == Expression::Kind::field && key.path.size() == 1) {
            place = find_name(aliases_, key.path[0]);
        }
        const Bound bound = place ? outputs_[*place] : binder_.bind(key);
        clause == "order by" ? binder_.require_ordered(key, bound, clause)
                             : binder_.require_comparable(key, bound, clause);
        return bound.term;
    }

    void add_filter(TermId condition) {
        const Binder::Node node = binder_.node(condition);
        if (node.term.op == Op::both) {
            add_filter(node.term.left);
            return add_filter(node.term.right);
        }
        const TermId term = for_process(condition, "where");
        std::optional<TermId>& filter = node.needs_cells ? plan_.filter : plan_.name_filter;
        filter = filter ? append(plan_.terms, {Op::both, *filter, term}) : term;
        if (plan_.terms.size() > limits::terms) throw Failure("the query's where is too long");
    }

    static TermId append(std::vector<Term>& terms, Term term) {
        terms.push_back(std::move(term));
        return static_cast<TermId>(terms.size() - 1);
    }

    static Term with_operands(Term term, const auto& copy) {
        if (term.op >= Op::negate) term.left = copy(term.left);
        if (term.op >= Op::add) term.right = copy(term.right);
        return term;
    }

    // These two copy one of the binder's terms into the plan.
    TermId for_process(TermId id, std::string_view clause) {
        if (const auto known = process_terms_.find(id); known != process_terms_.end()) return known->second;
        const Binder::Node& node = binder_.node(id);
        if (node.function) throw Failure(fmt::format("count, sum, min, max and avg cannot be used in {}", clause));
        const auto copy = [&](TermId operand) { return for_process(operand, clause); };
        return process_terms_[id] = append(plan_.terms, with_operands(node.term, copy));
    }

    TermId for_answer(TermId id) {
        if (!plan_.is_grouped) return for_process(id, "select");
        if (const auto known = group_terms_.find(id); known != group_terms_.end()) return known->second;
        const Binder::Node& node = binder_.node(id);
        Term term{Op::cell};
        if (const auto key = std::ranges::find(keys_, id); key != keys_.end()) {
            term.left = static_cast<std::uint32_t>(key - keys_.begin());
        } else if (node.function) {
            term.left = static_cast<std::uint32_t>(keys_.size() + plan_.aggregates.size());
            plan_.aggregates.push_back({*node.function, for_process(node.term.left, "another aggregate")});
        } else if (node.term.op == Op::cell || node.term.op == Op::name) {
            throw Failure(fmt::format("{} must be in group by, or within count, sum, min, max or avg", name_of(id)));
        } else {
            term = with_operands(node.term, [&](TermId operand) { return for_answer(operand); });
        }
        return group_terms_[id] = append(plan_.group_terms, std::move(term));
    }

    void read_limit() {
        if (!select_.limit || select_.limit->kind == Expression::Kind::null) return;
        plan_.limit = count_in(*select_.limit);
        if (!plan_.limit) throw Failure("limit needs a whole number that is not negative");
    }

    const Select& select_;
    Binder binder_;
    Query query_;
    Plan& plan_ = query_.plan;
    std::vector<Bound> outputs_;
    std::vector<std::string> aliases_;  // Of the outputs. Most are empty.
    std::map<std::string, int> uses_of_names_;
    std::vector<TermId> keys_;
    std::map<TermId, TermId> process_terms_;  // From the binder's to the plan's.
    std::map<TermId, TermId> group_terms_;
};

}  // namespace

Query plan_query(std::string_view text, const schema::Schema& schema, wire::Fixed64 module) {
    const Select select = parse(text);
    Query query = Planner(select, schema, find_type(schema, select.table)).plan();
    query.plan.module = module;
    return query;
}

}  // namespace tandem::query::sql
