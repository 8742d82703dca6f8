#include "control/history/history.hpp"

#include <algorithm>
#include <set>
#include <tuple>
#include <utility>

#include "base/bounded_time.hpp"

namespace tandem {
namespace {

template <class Entry>
bool is_possible(const Entry& entry) {
    const auto fits = [](WallTime time) { return time == bounded(time); };
    if constexpr (std::is_same_v<Entry, Period>) {
        return fits(entry.from) && fits(entry.to) && entry.from <= entry.to && fits(WallTime(entry.longest_wait));
    } else {
        return fits(entry.at);
    }
}

// `absorb(kept, next)` returns whether `next`, which sorts later, needs no entry of its own.
template <class Entry, class Absorb>
void merge_lists(std::vector<Entry>& ours, const std::vector<Entry>& theirs, std::size_t most, Absorb absorb) {
    if (theirs.empty()) return;
    std::vector<Entry> all = std::exchange(ours, {});
    const auto added = all.insert(all.end(), theirs.begin(), theirs.end());
    std::sort(added, all.end());
    std::ranges::inplace_merge(all, added);
    for (Entry& entry : all) {
        if (!is_possible(entry)) continue;
        if (!absorb(ours.empty() ? nullptr : &ours.back(), entry)) ours.push_back(std::move(entry));
    }
    if (ours.size() > most) ours.erase(ours.begin(), ours.end() - static_cast<std::ptrdiff_t>(most));
}

template <class Entry>
bool absorb_equal(const Entry* kept, const Entry& next) {
    return kept != nullptr && *kept == next;
}

bool absorb_period(Period* kept, const Period& next) {
    if (kept == nullptr || next.from > kept->to) return false;
    kept->to = std::max(kept->to, next.to);
    kept->longest_wait = std::max(kept->longest_wait, next.longest_wait);
    return true;
}

bool absorb_sample(ChartSample* kept, const ChartSample& next) {
    if (kept == nullptr || next.at != kept->at) return false;
    *kept = {next.at, next.readings, next.rates, std::max(kept->longest_wait, next.longest_wait)};
    return true;
}

}  // namespace

void ClusterHistory::merge(const ClusterHistory& other) {
    std::set<std::tuple<std::uint64_t, std::string, std::string>> seen;
    merge_lists(milestones, other.milestones, most_entries, [&](const Milestone* /*kept*/, const Milestone& next) {
        return !seen.emplace(next.map_version, next.kind, next.box).second;
    });
    merge_lists(actions, other.actions, most_entries, absorb_equal<OperatorAction>);
    merge_lists(served, other.served, most_entries, absorb_period);
    merge_lists(waits, other.waits, most_entries, absorb_period);
    merge_lists(fine, other.fine, fine_span / fine_step, absorb_sample);
    merge_lists(coarse, other.coarse, coarse_span / coarse_step, absorb_sample);
}

void Symptoms::merge(const Symptoms& other) {
    merge_lists(turned_away, other.turned_away, ClusterHistory::most_entries, absorb_period);
    merge_lists(absences, other.absences, most_absences, absorb_equal<Absence>);
    if (other.last_backup && other.last_backup->taken == bounded(other.last_backup->taken))
        last_backup = std::max(last_backup, other.last_backup);
}

}  // namespace tandem
