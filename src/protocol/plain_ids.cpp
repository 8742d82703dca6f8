#include "protocol/plain_ids.hpp"

#include <algorithm>

namespace tandem {
namespace {

constexpr Era mark_of_jump = Era{1} << 63U;
// Two histories begin at least a second apart, so an id that is less than this past a run continues that run.
constexpr IdOffset least_jump = 1'000'000;

bool is_jump(const EraStart& listed) {
    return listed.era >= mark_of_jump;
}

}  // namespace

IdOffset id_offset_after(IdOffset previous, WallTime now) {
    const auto time = static_cast<IdOffset>(now.time_since_epoch() / std::chrono::microseconds(1));
    return std::max(previous + least_jump, time);
}

EraStart as_listed(IdJump jump) {
    return {mark_of_jump + jump.offset, jump.first};
}

std::vector<IdJump> jumps_in(std::span<const EraStart> listed) {
    std::vector<IdJump> jumps;
    for (const EraStart& each : listed) {
        if (is_jump(each)) jumps.push_back({each.era - mark_of_jump, each.first});
    }
    return jumps;
}

std::span<const EraStart> eras_in(std::span<const EraStart> listed) {
    return {std::ranges::find_if_not(listed, is_jump), listed.end()};
}

PlainIds::PlainIds(std::span<const EraStart> listed) : jumps_(jumps_in(listed)) {}

PlainId PlainIds::id_of(RecordNumber number) const {
    const auto later = std::ranges::upper_bound(jumps_, number, {}, &IdJump::first);
    return later == jumps_.begin() ? number : std::prev(later)->offset + number;
}

RecordNumber PlainIds::end_of_run(RecordNumber first, RecordNumber last) const {
    const auto later = std::ranges::upper_bound(jumps_, first, {}, &IdJump::first);
    return later == jumps_.end() ? last : std::min(last, later->first - 1);
}

PlainIds::Place PlainIds::find(PlainId id, RecordNumber latest) const {
    const auto later = std::ranges::lower_bound(jumps_, id, {}, &IdJump::offset);
    const RecordNumber end = later == jumps_.end() ? latest : std::min(latest, later->first - 1);
    const IdJump run = later == jumps_.begin() ? IdJump{} : *std::prev(later);
    const RecordNumber number = id - run.offset;
    // An id with an offset that this output never had is of a history that may have branched off anywhere.
    const bool is_of_a_branch = run.offset == 0 ? has_id_offset(id) : number < run.first || number > end + least_jump;
    if (is_of_a_branch) return {};
    return {std::min(number, end), number <= end};
}

}  // namespace tandem
