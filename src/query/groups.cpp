#include "query/groups.hpp"

#include <cmath>

namespace tandem::query {
namespace {

// Neumaier's compensated addition.
double add_real(double sum, double addend, double& lost) {
    const double next = sum + addend;
    if (std::isfinite(next)) lost += std::abs(sum) >= std::abs(addend) ? (sum - next) + addend : (addend - next) + sum;
    return next;
}

}  // namespace

Groups::Groups(const Plan& plan) : plan_(plan) {
    if (plan.is_grouped && plan.keys.empty()) totals_of({});
}

std::span<Groups::Total> Groups::totals_of(ByteView key) {
    constexpr std::size_t bytes_in_table = 64;
    const std::size_t count = plan_.aggregates.size();
    if (const auto found = by_key_.find(key); found != by_key_.end()) return {found->second, count};
    Group& group = groups_.emplace_back(Group{std::string(key), std::vector<Total>(count)});
    by_key_.emplace(group.key, group.totals.data());
    bytes_ += bytes_in_table + sizeof group + key.size() + count * sizeof(Total);
    return group.totals;
}

void Groups::add(Evaluator& evaluator, const Row& row) {
    key_.clear();
    for (const TermId key : plan_.keys) put_value(key_, canonical(evaluator.value_of(key, row)));
    Total* total = plan_.keys.empty() ? groups_.front().totals.data() : totals_of(key_.view()).data();
    for (const auto& [function, argument] : plan_.aggregates) {
        if (const Value value = evaluator.value_of(argument, row); !value.is_null()) add_to(*total, function, value, 1);
        ++total;
    }
}

void Groups::add_to(Total& total, Function function, const Value& value, std::uint64_t count) {
    total.count += count;
    if (function == Function::count || value.is_null()) return;
    if (function == Function::sum || function == Function::avg) {
        if (value.kind() == Value::Kind::real) {
            total.value = Value::of_real(add_real(total.value.real(), value.real(), total.lost));
        } else {
            Integer sum = 0;
            if (__builtin_add_overflow(total.value.integer(), value.integer(), &sum)) refuse_overflow();
            total.value = Value::of_integer(sum);
        }
        return;
    }
    const std::weak_ordering order = compare(value, total.value);
    if (!total.value.is_null() && !(function == Function::min ? std::is_lt(order) : std::is_gt(order))) return;
    total.value = value;
    if (value.kind() != Value::Kind::bytes) return;
    if (total.text) bytes_ -= sizeof(std::string) + total.text->size();
    total.text = std::make_unique<std::string>(value.bytes());
    total.value = Value::of_bytes(*total.text);
    bytes_ += sizeof(std::string) + total.text->size();
}

bool Groups::add_record(ByteView record) {
    wire::Reader in(record);
    Total* total = totals_of(in.get<ByteView>()).data();
    for (const Aggregate& aggregate : plan_.aggregates) {
        const std::uint64_t count = in.varint();
        const Value value = get_value(in);
        if (value.kind() == Value::Kind::real) total->lost += get_value(in).real();
        add_to(*total++, aggregate.function, value, count);
    }
    return in.ok() && in.done();
}

void Groups::write(Buffer& out) const {
    Buffer record;
    for (const Group& group : groups_) {
        record.clear();
        wire::put(record, group.key);
        for (const Total& total : group.totals) {
            wire::put(record, total.count);
            put_value(record, total.value);
            if (total.value.kind() == Value::Kind::real) put_value(record, Value::of_real(total.lost));
        }
        wire::put(out, record.view());
    }
}

Value Groups::result_of(const Total& total, Function function) {
    if (function == Function::count) return Value::of_integer(total.count);
    if (total.value.is_null() || function == Function::min || function == Function::max) return total.value;
    const double real = total.value.real() + total.lost;
    if (function == Function::avg) return Value::of_real(real / static_cast<double>(total.count));
    return total.value.kind() == Value::Kind::real ? Value::of_real(real) : total.value;
}

void Groups::for_each(const std::function<void(const Row&)>& visit) const {
    std::vector<Value> cells;
    for (const Group& group : groups_) {
        cells.clear();
        for (wire::Reader keys(group.key); cells.size() < plan_.keys.size();) cells.push_back(get_value(keys));
        for (const Total* total = group.totals.data(); const Aggregate& aggregate : plan_.aggregates)
            cells.push_back(result_of(*total++, aggregate.function));
        visit({.cells = cells});
    }
}

}  // namespace tandem::query
