#include "bench/episode.hpp"

#include <boost/json.hpp>

#include "bench/figure_format.hpp"

namespace tandem::bench {
namespace {

using namespace std::chrono_literals;

// The start of the first half second in which no slot's p99 was over twice what it had been before the fault.
Instant end_of_backlog(const Episode& episode, const Timeline& timeline, Instant limit) {
    const Duration usual = timeline.between(episode.felt_from() - 3s, episode.felt_from()).waits.quantile(0.99);
    Instant end = episode.began;
    for (Instant slot = timeline.align(end); slot < std::min(end + 500ms, limit); slot += Timeline::slot_length) {
        const Instant next = slot + Timeline::slot_length;
        if (timeline.between(slot, next).waits.quantile(0.99) > 2 * usual) end = next;
    }
    return end;
}

}  // namespace

bool Episode::explains(const Failover& failover) const {
    return std::ranges::find(boxes, failover.box) != boxes.end() && failover.seen >= began && failover.seen <= ended;
}

Aftermath aftermath_of(const Episode& episode, const std::vector<Failover>& failovers, const Timeline& timeline) {
    Aftermath aftermath;
    for (const Failover& failover : failovers) {
        if (!episode.explains(failover)) continue;
        aftermath.new_map = aftermath.new_map.value_or(failover.seen - episode.began);
        if (failover.repaired) aftermath.repair = *failover.repaired - episode.began;
    }
    if (episode.whole) aftermath.repair = *episode.whole - episode.began;
    const Instant repaired = aftermath.repair ? episode.began + *aftermath.repair : episode.ended;
    const Instant rejoin = episode.rejoin_began.value_or(episode.settled);
    aftermath.caught_up = end_of_backlog(episode, timeline, rejoin) - episode.began;
    aftermath.during = timeline.between(episode.felt_from(), rejoin);
    aftermath.rejoin = timeline.between(rejoin, episode.settled);
    const Slot in_repair = timeline.between(episode.began, repaired);
    aftermath.bystanders = in_repair.bystanders;
    aftermath.longest_past_backup = in_repair.longest_past_backup;
    return aftermath;
}

boost::json::object figures_of(const Episode& episode, const Aftermath& aftermath, Instant start) {
    const auto since_fault = [&](std::optional<Instant> moment) {
        return milliseconds(moment ? std::optional(*moment - episode.began) : std::nullopt);
    };
    boost::json::object figures{{"boxes", boost::json::value_from(episode.boxes)},
                                {"role", episode.role},
                                {"at_s", rounded(in_seconds(episode.began - start))},
                                {"longest_wait_ms", milliseconds(aftermath.during.longest_wait())},
                                {"longest_record_ms", quantile(aftermath.during.waits, 1)},
                                {"clients_moved_ms", since_fault(episode.clients_moved)},
                                {"consoles_moved_ms", since_fault(episode.consoles_moved)},
                                {"failover_ms", milliseconds(aftermath.new_map)},
                                {"promoted_ms", since_fault(episode.promoted)},
                                {"caught_up_ms", milliseconds(aftermath.caught_up)},
                                {"repair_ms", milliseconds(aftermath.repair)},
                                {"longest_ack_ms", milliseconds(aftermath.during.longest_acknowledgement)},
                                {"bystander_p99_ms", quantile(aftermath.bystanders, 0.99)},
                                {"bystander_longest_ms", quantile(aftermath.bystanders, 1)},
                                {"past_backup_longest_ms", milliseconds(aftermath.longest_past_backup)},
                                {"rejoin_longest_wait_ms", milliseconds(aftermath.rejoin.longest_wait())},
                                {"settled_s", rounded(in_seconds(episode.settled - episode.began))}};
    if (episode.usage) {
        figures["memory_mib"] = mebibytes(episode.usage->memory_bytes);
        figures["disk_mib"] = mebibytes(episode.usage->disk_bytes);
    }
    return figures;
}

}  // namespace tandem::bench
