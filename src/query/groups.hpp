// The groups of a query, or of a shard's part of it, each with a running total for every aggregate. Totals are merged
// in any order, and give the same result but for the last digit of a sum of reals.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <functional>

#include "base/hash.hpp"
#include "query/evaluator.hpp"

namespace tandem::query {

class Groups {
public:
    // The plan must outlive it. With no keys there is one group from the start.
    explicit Groups(const Plan& plan);

    // The evaluator has the plan's `terms`.
    void add(Evaluator& evaluator, const Row& row);
    // One of another's. False if it is malformed.
    [[nodiscard]] bool add_record(ByteView record);
    [[nodiscard]] std::size_t bytes() const { return bytes_; }

    // Appends each group's record behind its length.
    void write(Buffer& out) const;
    // With the row of each group: its keys, and then its aggregates.
    void for_each(const std::function<void(const Row&)>& visit) const;

private:
    struct Total {
        Value value;              // The sum or the extreme. Null while `count` is zero.
        std::uint64_t count = 0;  // Of the values that were not null.
        double lost = 0;          // To rounding, in a sum of reals.
        std::unique_ptr<std::string> text;
    };
    struct Group {
        std::string key;
        std::vector<Total> totals;
    };
    struct Hash {
        using is_avalanching = void;  // NOLINT(readability-identifier-naming)
        std::size_t operator()(ByteView key) const { return hash64(key); }
    };

    std::span<Total> totals_of(ByteView key);
    void add_to(Total& total, Function function, const Value& value, std::uint64_t count);
    static Value result_of(const Total& total, Function function);

    const Plan& plan_;
    std::deque<Group> groups_;
    boost::unordered_flat_map<ByteView, Total*, Hash> by_key_;
    Buffer key_;
    std::size_t bytes_ = 0;
};

}  // namespace tandem::query
