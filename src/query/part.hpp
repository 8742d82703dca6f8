// One shard's part of an answer: the rows that match, or only the best of them, or a total for each group. It takes the
// shard's processes in any order, and becomes a stream of a head and records, each behind its length.
#pragma once

#include "query/failure.hpp"
#include "query/groups.hpp"
#include "query/rows.hpp"

namespace tandem::query {

// Acknowledged, and in no state yet. A query also counts the messages that wait at parked processes.
struct WaitingInputs {
    std::uint64_t count = 0;
    std::string at;  // One of their processes.

    void add(std::uint64_t more, std::string_view process) {
        if (std::exchange(count, count + more) == 0) at = process;
    }
};

struct PartHead {
    Fault fault = Fault::refused;
    std::string problem;  // If it is not empty, no record follows.
    WaitingInputs waiting;
    std::uint64_t bytes = 0;  // That its rows or groups took.
};

// The whole stream of a shard that has failed.
void write_failed_part(const Failure& failure, Buffer& out);

// Each function may throw a Failure.
class Part {
public:
    // The plan must outlive it.
    explicit Part(const Plan& plan) : plan_(plan), evaluator_(plan.terms), rows_(plan), groups_(plan) {}

    // `row` has a cell for each field, whose values do not matter here.
    [[nodiscard]] bool passes_by_name(const Row& row) { return passes(plan_.name_filter, row); }
    // Only one that passes by name.
    void add(const Row& row) {
        if (!passes(plan_.filter, row)) return;
        plan_.is_grouped ? groups_.add(evaluator_, row) : rows_.add(evaluator_, row);
    }
    std::size_t take_letters() { return evaluator_.take_letters(); }
    WaitingInputs& waiting() { return waiting_; }

    [[nodiscard]] bool is_full() const { return !plan_.is_grouped && rows_.is_full(); }
    [[nodiscard]] std::size_t bytes() const { return rows_.bytes() + groups_.bytes(); }
    void write(Buffer& out);

private:
    bool passes(std::optional<TermId> filter, const Row& row) {
        return !filter || evaluator_.value_of(*filter, row).is_true();
    }

    const Plan& plan_;
    Evaluator evaluator_;
    Rows rows_;
    Groups groups_;
    WaitingInputs waiting_;
};

}  // namespace tandem::query
