#include "query/plan.hpp"

#include <algorithm>

#include "query/limits.hpp"

namespace tandem::query {
namespace {

bool are_sound(const std::vector<Term>& terms, std::size_t cells) {
    for (TermId id = 0; const Term& term : terms) {
        if (term.op > Op::either || (term.op == Op::cell && term.left >= cells)) return false;
        if ((term.op >= Op::negate && term.left >= id) || (term.op >= Op::add && term.right >= id)) return false;
        ++id;
    }
    return true;
}

std::vector<std::size_t> steps_of(const std::vector<Term>& terms) {
    std::vector<std::size_t> steps;
    for (const Term& term : terms) {
        const std::size_t left = term.op >= Op::negate ? steps[term.left] : 0;
        const std::size_t right = term.op >= Op::add ? steps[term.right] : 0;
        steps.push_back(std::min(1 + left + right, limits::terms + 1));
    }
    return steps;
}

bool is_sound(const Plan& plan) {
    using std::ranges::all_of;
    const auto is_of_process = [&](std::optional<TermId> term) { return !term || *term < plan.terms.size(); };
    const auto is_of_answer = [&](TermId term) {
        return term < (plan.is_grouped ? plan.group_terms : plan.terms).size();
    };
    return are_sound(plan.terms, plan.fields.size()) &&
           are_sound(plan.group_terms, plan.keys.size() + plan.aggregates.size()) && is_of_process(plan.name_filter) &&
           is_of_process(plan.filter) && all_of(plan.keys, is_of_process) &&
           all_of(plan.aggregates, is_of_process, &Aggregate::argument) && all_of(plan.outputs, is_of_answer) &&
           all_of(plan.order, is_of_answer, &SortKey::term) && plan.prefix.starts_with(plan.type + '/') &&
           steps_per_row(plan) <= limits::terms;
}

}  // namespace

std::size_t steps_per_row(const Plan& plan) {
    const std::vector<std::size_t> of_process = steps_of(plan.terms);
    const std::vector<std::size_t> of_answer = plan.is_grouped ? steps_of(plan.group_terms) : of_process;
    std::size_t steps = 0;
    for (const std::optional<TermId> filter : {plan.name_filter, plan.filter})
        steps += filter ? of_process[*filter] : 0;
    for (const TermId key : plan.keys) steps += of_process[key];
    for (const Aggregate& aggregate : plan.aggregates) steps += of_process[aggregate.argument];
    for (const TermId output : plan.outputs) steps += of_answer[output];
    for (const SortKey& key : plan.order) steps += of_answer[key.term];
    return steps;
}

std::optional<Plan> decode_plan(ByteView bytes) {
    std::optional<Plan> plan = wire::decode<Plan>(bytes);
    if (plan && !is_sound(*plan)) plan.reset();
    return plan;
}

}  // namespace tandem::query
