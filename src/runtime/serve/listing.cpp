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
        parking.sender = failed.sending_process();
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

// Only saving a state tells its size, and the shard waits meanwhile. So one request saves only so many bytes, and one
// state that is larger than that. The others keep the size of their last audit or snapshot.
class StateScale {
public:
    explicit StateScale(const ShardState& shard)
        : draw_(hash64({}, static_cast<std::uint64_t>(shard.position.index))) {}

    // Another with each request, so that a few of them cover what one cannot.
    [[nodiscard]] std::uint64_t draw() const { return draw_; }

    void weigh(const Process& process) {
        constexpr std::size_t cost_of_a_call = 128;
        if (!is_outdated(process)) return;
        if (process.instance.last_saved_size() >= bytes_left_)
            return passed_over_.push_back({process.place, process.instance.last_saved_size()});
        bytes_left_ -= std::min(bytes_left_, save(process) + cost_of_a_call);
    }

    void weigh_one_that_was_passed_over(const ProcessTable& processes) {
        if (passed_over_.empty()) return;
        std::vector<PassedOver> large;
        std::ranges::copy_if(passed_over_, std::back_inserter(large),
                             [](const PassedOver& each) { return each.bytes >= most_bytes; });
        const std::vector<PassedOver>& choice = large.empty() ? passed_over_ : large;
        processes.peek(choice[draw_ % choice.size()].place, [&](const Process& process) { save(process); });
    }

private:
    static constexpr std::size_t most_bytes = 16 * limits::mib;

    struct PassedOver {
        std::size_t place = 0;
        std::uint64_t bytes = 0;
    };

    static bool is_outdated(const Process& process) {
        const Instance& instance = process.instance;
        return instance.has_run_since_saved() &&
               !instance.type().chores->distrusts(instance.type().saving(process.name()));
    }

    std::size_t save(const Process& process) {
        state_.clear();
        process.save_state(state_);
        return state_.size();
    }

    std::uint64_t draw_;
    std::size_t bytes_left_ = most_bytes;
    std::vector<PassedOver> passed_over_;
    Buffer state_;
};

// `place_at` gives the place of each of `count` processes.
void weigh_changed_states(const ShardState& shard, std::size_t count, std::string_view prefix, const auto& place_at) {
    StateScale scale(shard);
    const std::size_t start = scale.draw() % (count + 1);
    for (std::size_t step = 0; step < count; ++step) {
        const ProcessTable& processes = shard.processes;
        const std::size_t place = place_at((start + step) % count);
        if (processes.rests(place) || !processes.name_at(place).starts_with(prefix)) continue;
        processes.peek(place, [&](const Process& process) { scale.weigh(process); });
    }
    scale.weigh_one_that_was_passed_over(shard.processes);
}

// All that a listing can be sorted by.
ProcessSummary measure(const Turn& turn, const Process& process, const CpuSamples::Shares& cpu) {
    const std::uint64_t state_bytes = process.instance.last_saved_size();
    return {.events = process.events,
            .events_per_second = process.rate.per_second(turn.shard.now),
            .cpu_per_second = cpu.of(process.name()),
            .memory_bytes = state_bytes + (process.ties ? process.ties->mail_bytes : 0),
            .mail = process.ties ? process.ties->mail.size() : 0};
}

ProcessSummary summarize(const Turn& turn, const Process& process, Detail detail, const CpuSamples::Shares& cpu) {
    ProcessSummary summary = measure(turn, process, cpu);
    summary.name = process.name();
    summary.records = process.output ? process.latest_record() : turn.shard.last_records.find(process.name());
    summary.timers = process.timers.size();
    summary.pressed = process.pressed || process.awaits_deploy();
    if (const Ties* const ties = process.ties.get(); ties != nullptr && ties->parked && !process.awaits_deploy()) {
        summary.parked = describe_parking(turn, *ties, *ties->parked, detail);
    }
    return summary;
}

bool is_listed(const ProcessTable& processes, std::size_t place, const request::List& list) {
    if (processes.is_buried(place) || !processes.name_at(place).starts_with(list.prefix)) return false;
    const Process* const process = processes.record_at(place);
    const bool only_parked = list.which == request::Listed::parked;
    if (process == nullptr)
        return processes.is_parked_at(place) || (!only_parked && processes.type_at(place) != nullptr);
    if (only_parked) return process->is_parked() && !process->awaits_deploy();
    return list.which == request::Listed::alive ? process->is_alive() : process->is_shown();
}

void keep_least(std::vector<Candidate>& heap, std::size_t most, const Candidate& candidate) {
    if (heap.size() == most) {
        if (most == 0 || candidate > heap.front()) return;
        std::ranges::pop_heap(heap);
        heap.pop_back();
    }
    heap.push_back(candidate);
    std::ranges::push_heap(heap);
}

}  // namespace

ProcessSummary summarize(const Turn& turn, const Process& process, Detail detail) {
    const CpuSamples* const samples = turn.workspace.activity.cpu_samples;
    StateScale(turn.shard).weigh(process);
    ProcessSummary summary = summarize(turn, process, detail, {});
    if (samples != nullptr) summary.cpu_per_second = samples->share_of(process.name(), steady_now());
    return summary;
}

answer::Processes list_processes(const Turn& turn, const request::List& list) {
    const CpuSamples::Shares cpu = cpu_shares(turn);
    const bool sorts_by_size = list.order == ProcessOrder::most_memory;
    if (sorts_by_size) weigh_changed_states(turn.shard, turn.shard.processes.size(), list.prefix, std::identity());
    answer::Processes page;
    std::vector<Candidate> candidates;
    const ProcessTable& processes = turn.shard.processes;
    const bool reads_all = list.order != ProcessOrder::name && processes.can_read_all_at_once();
    const std::size_t wanted = std::min(list.limit, limits::listed_processes);
    for (std::uint32_t place = 0; place < processes.size(); ++place) {
        if (!is_listed(processes, place, list)) continue;
        ++page.matching;
        if (processes.name_at(place) <= list.after) continue;
        ProcessSummary measured;
        if (processes.rests(place) && !reads_all) {
            measured.memory_bytes = processes.record_size_at(place);
        } else {
            processes.peek(place, [&](const Process& process) { measured = measure(turn, process, cpu); });
        }
        const auto [first, second] = listing_weight(measured, list.order);
        keep_least(candidates, wanted, {{~first, ~second}, processes.name_at(place), place});
    }
    std::ranges::sort_heap(candidates);
    for (const Candidate& candidate : candidates) processes.prefetch(candidate.place);
    if (!sorts_by_size)
        weigh_changed_states(turn.shard, candidates.size(), {}, [&](std::size_t at) { return candidates[at].place; });
    for (const Candidate& candidate : candidates) {
        turn.shard.processes.peek(candidate.place, [&](const Process& process) {
            page.processes.push_back(summarize(turn, process, Detail::brief, cpu));
        });
    }
    if (!reads_all) {
        std::ranges::stable_sort(page.processes, std::greater(),
                                 [&](const ProcessSummary& each) { return listing_weight(each, list.order); });
    }
    return page;
}

}  // namespace tandem::runtime
