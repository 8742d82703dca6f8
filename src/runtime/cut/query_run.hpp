// One query on one copy of a shard, from its cut until it is dropped. It keeps no earlier state: a process is added to
// the part when the walk reaches it, or else just before it changes. A backup does not walk, so it pays only for what
// changes, and it can finish the part if it comes to lead.
#pragma once

#include "query/fields.hpp"
#include "query/part.hpp"
#include "query/placed_fields.hpp"
#include "runtime/state/shard_state.hpp"

namespace tandem::runtime {

// One process, as all the queries that need it see it.
struct Visited {
    std::string_view name;
    const ProcessType* type = nullptr;  // Null if it has no state.
    const Process* process = nullptr;   // Null if it rests and is not parked.
    Buffer& buffer;                     // Empty at first.
    std::optional<ByteView> saved;      // Set if there is no `process`, and otherwise once a query has needed it.
};

class QueryRun {
public:
    // At the cut, between two entries. The shard must outlive it.
    QueryRun(const ShardState& shard, ByteView plan, query::SharedBytes held);

    // The part's stream is then whole. It may say that the query has failed.
    [[nodiscard]] bool is_over() const { return !part_; }
    [[nodiscard]] ByteView stream() const { return stream_.view(); }
    [[nodiscard]] std::uint64_t checksum() const { return checksum_; }

    // The rest are for one that is not over. Those that throw, throw std::runtime_error for `fail`.
    [[nodiscard]] std::optional<std::size_t> first_unread(std::size_t from) const { return unread_.first_from(from); }
    // Whether `read` is still needed for that place. If its name tells all that matters, this deals with it.
    [[nodiscard]] bool is_due(std::size_t place);
    // These two are for one that is due. The first is for when its record has arrived.
    void prefetch_state(std::size_t place) const;
    void read(std::size_t place, Visited& visited);
    // About how long the latest process has taken, beside fetching and saving it.
    std::size_t take_nanoseconds();
    [[nodiscard]] bool has_enough() const { return part_->is_full(); }
    void finish();
    void fail(const query::Failure& failure);

private:
    void add(const query::Row& row);
    void read_cells(Visited& visited);
    ByteView in_planned_type(const Visited& visited);
    [[noreturn]] void refuse_earlier_state(const Visited& visited, std::string_view why) const;

    const ShardState& shard_;
    query::Plan plan_;
    std::size_t steps_per_row_ = 0;
    const ProcessType* type_ = nullptr;  // In the plan's module.
    std::vector<std::string> drops_;     // That its deploy allowed.
    PlaceSet unread_;
    std::optional<query::FieldReader> reader_;
    std::optional<query::PlacedFields> placed_;
    std::vector<query::Value> cells_;
    const ProcessType* converts_by_names_ = nullptr;  // An earlier type that is known to need no hook.
    Buffer converted_;
    std::optional<query::Part> part_;
    query::Allowance allowance_;
    std::size_t counted_bytes_ = 0;
    std::size_t steps_ = 0;  // These two are of the latest process.
    std::size_t cell_bytes_ = 0;
    Buffer stream_;
    std::uint64_t checksum_ = 0;
};

}  // namespace tandem::runtime
