#include "runtime/snapshot/tables_tail.hpp"

#include <tuple>

#include "runtime/consume/saving.hpp"

namespace tandem::runtime {
namespace {

// This order is a stored format. A released group never changes.
auto tail_groups(auto& shard, std::vector<ConsumerLife>& lives, std::vector<std::uint64_t>& feeding) {
    return std::tuple{std::tie(shard.in_outage, shard.commands, shard.batches, lives, shard.latest_check),
                      std::tie(shard.latest_erasure, shard.pauses, shard.was_set_back, shard.earlier_runs, shard.blanks,
                               shard.producer_expiry, shard.id_offset, shard.coming_deploys, shard.surveys,
                               shard.passed_survey, shard.conversion, shard.states_tried_at, shard.positions,
                               shard.has_restored_positions, shard.acknowledged_parts, shard.sweep_walk),
                      std::tie(shard.call_keys, shard.held_groups, shard.prompts, shard.read_through, shard.shared_past,
                               shard.position_readers, shard.table_changes, shard.rehearsed, shard.early_broadcasts,
                               shard.has_full_disks, shard.deletions, shard.clock_stepped, shard.restored_clock_stepped,
                               shard.shown_states, shard.respite, shard.bytes_on_full_disks, shard.restored_recoveries,
                               shard.unfit_deploy, shard.latest_trace),
                      std::tie(shard.seen_in_restore),
                      std::tie(shard.displaced_inputs, shard.is_settling, feeding),
                      std::tie(shard.branches, shard.committed, shard.moved_beyond),
                      std::tie(shard.levelling)};
}

void for_each_element(const auto& tuple, const auto& visit) {
    std::apply([&](auto&... elements) { (visit(elements), ...); }, tuple);
}

}  // namespace

void save_tables_tail(const ShardState& shard, Buffer& out) {
    std::vector<ConsumerLife> lives = lives_of_consumers(shard);
    std::vector<std::uint64_t> feeding = shard.feeding.saved();
    Buffer tail;
    std::size_t needed = 0;
    for_each_element(tail_groups(shard, lives, feeding), [&](const auto& group) {
        bool has_defaults = true;
        for_each_element(group, [&]<class Field>(const Field& field) {
            wire::put(tail, field);
            has_defaults = has_defaults && field == Field{};
        });
        if (!has_defaults) needed = tail.size();
    });
    out.append(tail.view().substr(0, needed));
}

void load_tables_tail(ShardState& shard, wire::Reader& in) {
    std::vector<ConsumerLife> lives;
    std::vector<std::uint64_t> feeding;
    for_each_element(tail_groups(shard, lives, feeding), [&](const auto& group) {
        const bool is_left_out = in.done();
        for_each_element(group, [&]<class Field>(Field& field) { field = is_left_out ? Field{} : in.get<Field>(); });
    });
    shard.feeding.load(feeding);
    if (!load_lives_of_consumers(shard, std::move(lives))) in.fail();
}

}  // namespace tandem::runtime
