#include "runtime/deploy/rehearsal.hpp"

#include <algorithm>

#include "base/hash.hpp"
#include "runtime/deploy/walk.hpp"

namespace tandem::runtime {
namespace {

constexpr std::int64_t fuel_for_a_unit_of_work = 4;

// Each slice converts the whole state again, which should not take most of its time.
std::int64_t budget_beside(std::size_t state_bytes) {
    constexpr std::int64_t about_half_a_second = 24 * work::slice;
    return std::clamp(static_cast<std::int64_t>(state_bytes / 4), work::slice, about_half_a_second);
}

bool has_passed_before(const ShardState& shard, ModuleHash module, wire::Fixed64 handler) {
    return std::ranges::any_of(shard.rehearsed, [&](const Rehearsed& each) {
        return each.module == module && std::ranges::binary_search(each.passed, handler);
    });
}

}  // namespace

Rehearsal::Rehearsal(Turn& turn, const Process& process, const ProcessType& next, std::size_t state_bytes,
                     RehearsalSlice* slice)
    : abi::Director{
          [](abi::Director* self, std::uint64_t place, abi::Bytes saved) {
              return static_cast<Rehearsal*>(self)->admit(place, from_abi(saved));
          },
          [](abi::Director* self, std::uint64_t fuel) { static_cast<Rehearsal*>(self)->note_passed(fuel); },
          [](abi::Director* self, std::size_t hook) { return static_cast<Rehearsal*>(self)->converts_by(hook); }},
      turn_(turn),
      earlier_(process.instance.type()),
      next_(next),
      slice_(slice),
      budget_(budget_beside(state_bytes)),
      seed_(hash64(process.name(), static_cast<std::uint64_t>(earlier_.module))) {}

bool Rehearsal::admit(std::uint64_t place, ByteView saved) {
    if (slice_ != nullptr && (slice_->is_unfinished || place >= slice_->left)) return false;
    admitted_ = wire::Fixed64{hash64(saved, seed_)};
    if (has_passed_before(turn_.shard, next_.module, admitted_)) return false;
    if (slice_ != nullptr && slice_->work >= budget_) {
        slice_->left = place + 1;
        slice_->is_unfinished = true;
        return false;
    }
    turn_.workspace.activity.enter(Activity::Running::step);  // Each gets the time that its next event will have.
    return true;
}

void Rehearsal::note_passed(std::uint64_t fuel) {
    if (slice_ == nullptr) return;
    slice_->work += static_cast<std::int64_t>(fuel) / fuel_for_a_unit_of_work;
    std::vector<wire::Fixed64>& passed = rehearsed_for(turn_.shard, next_.module).passed;
    passed.insert(std::ranges::lower_bound(passed, admitted_), admitted_);
}

bool Rehearsal::converts_by(std::size_t hook) const {
    const auto is_converted = [&](const schema::Message& sent) {
        return schema::find_message_hook(earlier_.program->schema(), sent, next_.program->schema(),
                                         *next_.description) == hook;
    };
    return std::ranges::any_of(earlier_.description->accepts, is_converted);
}

Rehearsed& rehearsed_for(ShardState& shard, ModuleHash module) {
    std::vector<Rehearsed>& all = shard.rehearsed;
    const auto found = std::ranges::find(all, module, &Rehearsed::module);
    return found != all.end() ? *found : all.emplace_back(Rehearsed{module});
}

void forget_stale_rehearsals(ShardState& shard) {
    std::erase_if(shard.rehearsed, [&](const Rehearsed& each) {
        const bool is_converting = shard.conversion.left != 0 && shard.program->hash() == each.module;
        const bool has_passed = shard.passed_survey && shard.passed_survey->module == each.module;
        return !is_converting && !has_passed && std::ranges::count(shard.surveys, each.module, &Survey::module) == 0 &&
               std::ranges::count(shard.coming_deploys, each.module, &ComingDeploy::module) == 0;
    });
}

}  // namespace tandem::runtime
