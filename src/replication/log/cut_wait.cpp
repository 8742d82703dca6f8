#include "replication/log/cut_wait.hpp"

#include <algorithm>

#include "protocol/requests.hpp"

namespace tandem {
namespace {

// Patience doubles with each cut that is dropped, or a cluster with one slow shard would never get a backup.
constexpr Duration most_patience = std::chrono::seconds(4);
constexpr Duration patience_lasts = std::chrono::seconds(15);

}  // namespace

void CutWait::follow(LogIndex entry, std::span<const CutId> unsealed, Instant now) {
    for (Cut& cut : cuts_) {
        if (!cut.over_at && std::ranges::count(unsealed, cut.id) == 0) cut.over_at = entry;
    }
    if (now - dropped_at_ > patience_lasts) patience_ = least_patience;
    for (const CutId id : unsealed) {
        if (std::ranges::count(cuts_, id, &Cut::id) == 0) cuts_.push_back({id, entry, now + patience_});
    }
}

void CutWait::on_logged(LogIndex entry, Endpoint from, std::uint64_t id, ByteView request) {
    wire::Reader reader(request);
    if (reader.varint() != wire::tag_of<request::Any, request::AdvanceCut>) return;
    const auto advance = reader.get<request::AdvanceCut>();
    steps_.push_back({entry, from, id, advance.cut, advance.step});
}

void CutWait::let_go(std::span<const CutId> placed) {
    std::erase_if(cuts_, [&](const Cut& cut) { return std::ranges::count(placed, cut.id) != 0; });
}

LogIndex CutWait::answerable_through(LogIndex committed) const {
    const auto oldest =
        std::ranges::find_if(cuts_, [&](const Cut& cut) { return !cut.over_at || *cut.over_at > committed; });
    return oldest == cuts_.end() ? committed : std::min(committed, oldest->taken_at - 1);
}

bool CutWait::lets_pass(const output::Answer& answer) const {
    return !answer.acknowledges && std::ranges::any_of(steps_, [&](const LoggedStep& logged) {
        return logged.step == CutStep::take && logged.from == answer.to && logged.id == answer.id;
    });
}

void CutWait::forget_through(LogIndex committed) {
    while (!steps_.empty() && steps_.front().entry <= committed) steps_.pop_front();
    std::erase_if(cuts_, [&](const Cut& cut) { return cut.over_at && *cut.over_at <= committed; });
}

std::vector<CutId> CutWait::take_overdue(Instant now) {
    std::vector<CutId> overdue;
    for (Cut& cut : cuts_) {
        // A drop behind the seal would end a cut that its gateway takes for whole.
        const auto seals_it = [&](const LoggedStep& logged) {
            return logged.cut == cut.id && logged.step == CutStep::seal;
        };
        if (cut.over_at || now < cut.due || std::ranges::any_of(steps_, seals_it)) continue;
        cut.due = Instant::max();
        overdue.push_back(cut.id);
    }
    if (overdue.empty()) return overdue;
    dropped_at_ = now;
    patience_ = std::min(2 * patience_, most_patience);
    return overdue;
}

}  // namespace tandem
