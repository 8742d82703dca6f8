#include "runtime/serve/listing.hpp"

#include <algorithm>

#include "protocol/process_order.hpp"
#include "runtime/deploy/versions.hpp"
#include "runtime/execute/cpu_samples.hpp"
#include "runtime/state/envelope.hpp"

namespace tandem::runtime {
namespace {

// Those to be listed first are the least.
struct Candidate {
    ListingWeight lightness;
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
            name_of_message(turn.shard, turn.workspace.programs, schema::fingerprint_in(opened(failed.message)));
        if (detail == Detail::full) parking.message = opened(failed.message);
    }
    return parking;
}

CpuSamples::Shares cpu_shares(const Turn& turn) {
    const CpuSamples* const samples = turn.workspace.activity.cpu_samples;
    return samples == nullptr ? CpuSamples::Shares() : samples->shares(steady_now());
}

// All that a listing can be sorted by.
ProcessSummary measure(const Turn& turn, const Process& process, const CpuSamples::Shares& cpu) {
    return {.events = process.events,
            .events_per_second = process.rate.per_second(turn.shard.now),
            .cpu_per_second = cpu.of(process.name),
            .memory_bytes = process.audited_size + (process.ties ? process.ties->mail_bytes : 0),
            .mail = process.ties ? process.ties->mail.size() : 0};
}

ProcessSummary summarize(const Turn& turn, const Process& process, Detail detail, const CpuSamples::Shares& cpu) {
    ProcessSummary summary = measure(turn, process, cpu);
    summary.name = process.name;
    summary.records = process.output ? process.latest_record() : turn.shard.last_records.find(process.name);
    summary.timers = process.timers ? process.timers->size() : 0;
    summary.pressed = process.pressed;
    if (const Ties* const ties = process.ties.get(); ties != nullptr && ties->parked) {
        summary.parked = describe_parking(turn, *ties, *ties->parked, detail);
    }
    return summary;
}

}  // namespace

ProcessSummary summarize(const Turn& turn, const Process& process, Detail detail) {
    const CpuSamples* const samples = turn.workspace.activity.cpu_samples;
    ProcessSummary summary = summarize(turn, process, detail, {});
    if (samples != nullptr) summary.cpu_per_second = samples->share_of(process.name, steady_now());
    return summary;
}

answer::Processes list_processes(const Turn& turn, const request::List& list) {
    const CpuSamples::Shares cpu = cpu_shares(turn);
    answer::Processes page;
    std::vector<Candidate> candidates;
    turn.shard.processes.peek_at_each([&](const Process& process) {
        if (!process.is_running() || !process.name.starts_with(list.prefix)) return;
        if (list.parked_only && !process.is_parked()) return;
        ++page.matching;
        if (process.name <= list.after) return;
        const auto [first, second] = listing_weight(measure(turn, process, cpu), list.order);
        candidates.push_back({{~first, ~second}, turn.shard.processes.name_at(process.place), process.place});
    });
    const auto count = std::min<std::ptrdiff_t>({std::ssize(candidates), list.limit, limits::listed_processes});
    std::ranges::partial_sort(candidates, candidates.begin() + count);
    candidates.resize(static_cast<std::size_t>(count));
    for (const Candidate& candidate : candidates) {
        turn.shard.processes.peek(candidate.place, [&](const Process& process) {
            page.processes.push_back(summarize(turn, process, Detail::brief, cpu));
        });
    }
    return page;
}

}  // namespace tandem::runtime
