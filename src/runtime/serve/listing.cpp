#include "runtime/serve/listing.hpp"

#include <algorithm>

#include "runtime/deploy/versions.hpp"

namespace tandem::runtime {
namespace {

// Those to be listed first are the least.
struct Candidate {
    std::uint64_t calm = 0;
    std::uint64_t youth = 0;
    std::string_view name;
    std::uint32_t place = 0;
    friend auto operator<=>(const Candidate&, const Candidate&) = default;
};

Parking describe_parking(const Turn& turn, const Ties& ties, const Parked& parked, Detail detail) {
    Parking parking{.reason = parked.reason, .since = parked.since, .kept = ties.mail.size()};
    if (parked.why == Parked::Why::event && !ties.mail.empty()) {
        const Event failed = ties.mail.front();
        parking.sender = failed.sender;
        parking.message_type =
            name_of_message(turn.shard, turn.workspace.programs, schema::fingerprint_in(failed.message));
        if (detail == Detail::full) parking.message = failed.message;
    }
    return parking;
}

}  // namespace

ProcessSummary summarize(const Turn& turn, const Process& process, Detail detail) {
    ProcessSummary summary{.name = process.name,
                           .events = process.events,
                           .events_per_second = process.rate.per_second(turn.shard.now),
                           .records = process.latest_record(),
                           .timers = process.timers ? process.timers->size() : 0,
                           .pressed = process.pressed};
    if (const Ties* const ties = process.ties.get(); ties != nullptr && ties->parked) {
        summary.parked = describe_parking(turn, *ties, *ties->parked, detail);
    }
    return summary;
}

answer::Processes list_processes(const Turn& turn, const request::List& list) {
    answer::Processes page;
    std::vector<Candidate> candidates;
    turn.shard.processes.peek_at_each([&](const Process& process) {
        if (!process.is_alive() || !process.name.starts_with(list.prefix)) return;
        if (list.parked_only && !process.is_parked()) return;
        ++page.matching;
        if (process.name <= list.after) return;
        const std::uint64_t rate = list.order == ProcessOrder::busiest ? process.rate.per_second(turn.shard.now) : 0;
        const std::uint64_t events = list.order == ProcessOrder::name ? 0 : process.events;
        candidates.push_back({~rate, ~events, turn.shard.processes.name_at(process.place), process.place});
    });
    const auto count = std::min<std::ptrdiff_t>({std::ssize(candidates), list.limit, limits::listed_processes});
    std::ranges::partial_sort(candidates, candidates.begin() + count);
    candidates.resize(static_cast<std::size_t>(count));
    for (const Candidate& candidate : candidates) {
        turn.shard.processes.peek(candidate.place, [&](const Process& process) {
            page.processes.push_back(summarize(turn, process, Detail::brief));
        });
    }
    return page;
}

}  // namespace tandem::runtime
