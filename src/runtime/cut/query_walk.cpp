#include "runtime/cut/query_walk.hpp"

#include <algorithm>

namespace tandem::runtime {
namespace {

constexpr std::size_t piece_ns = 500'000;
constexpr std::size_t name_ns = 10;
constexpr std::size_t record_ns = 50;
constexpr std::size_t disk_ns = 2000;
constexpr std::size_t saved_byte_ns = 1;

query::Failure failure_to_read(const std::runtime_error& error) {
    return query::Failure(std::string("a state cannot be read: ") + error.what());
}

}  // namespace

void QueryWalk::begin(CutId cut, ByteView plan, const query::SharedBytes& held) {
    QueryRun& run = *(runs_[cut] = std::make_unique<QueryRun>(shard_, plan, held));
    if (!run.is_over()) walkers_.push_back({&run});
}

const QueryRun* QueryWalk::find(CutId cut) const {
    const auto found = runs_.find(cut);
    return found == runs_.end() ? nullptr : found->second.get();
}

void QueryWalk::drop(CutId cut) {
    std::erase_if(walkers_, [run = find(cut)](const Walker& walker) { return walker.run == run; });
    runs_.erase(cut);
}

// A query that fails, even for a bad disk, must not stop the entry in which it happens to be reading.
void QueryWalk::attempt(QueryRun& run, const auto& step) {
    try {
        if (!run.is_over()) step();
        return;
    } catch (const query::Failure& failure) {
        run.fail(failure);
    } catch (const std::runtime_error& error) {
        run.fail(failure_to_read(error));
    }
    has_ended_any_ = true;
}

void QueryWalk::forget_those_over() {
    if (std::exchange(has_ended_any_, false))
        std::erase_if(walkers_, [](const Walker& walker) { return walker.run->is_over(); });
}

void QueryWalk::work() {
    std::ranges::rotate(walkers_, walkers_.begin() + 1);
    QueryRun& run = *walkers_.back().run;
    for (work_ns_ = 0; work_ns_ < piece_ns && !run.is_over();) {
        batch_.clear();
        attempt(run, [&] { fetch_batch(walkers_.back()); });
        for (const std::size_t place : batch_) {
            if (work_ns_ < piece_ns || place == batch_.front()) read_for_all(place);
        }
    }
    forget_those_over();
    state_.clear_after_burst();
}

// All of a batch wait for memory, or for the disk, at the same time.
void QueryWalk::fetch_batch(Walker& walker) {
    const ProcessTable& processes = shard_.processes;
    const std::size_t most = processes.any_is_on_disk() ? 256 : 32;
    QueryRun& run = *walker.run;
    std::optional<std::size_t> place = run.first_unread(walker.next);
    if (!place || run.has_enough()) {
        has_ended_any_ = true;
        return run.finish();
    }
    for (walker.next = *place; place && batch_.size() < most && work_ns_ < piece_ns;
         place = run.first_unread(*place + 1)) {
        const bool is_due = run.is_due(*place);
        work_ns_ += name_ns + run.take_nanoseconds();
        if (!is_due) continue;
        const Process* const awake = processes.record_at(batch_.emplace_back(*place));
        awake == nullptr ? processes.prefetch(*place)
                         : prefetch_bytes(awake, sizeof awake->instance + sizeof awake->ties);
    }
    for (const std::size_t each : batch_) run.prefetch_state(each);
}

void QueryWalk::read_for_all(std::size_t place) {
    due_.clear();
    for (const Walker& walker : walkers_) {
        attempt(*walker.run, [&] {
            if (walker.run->is_due(place)) due_.push_back(walker.run);
            work_ns_ += walker.run->take_nanoseconds();
        });
    }
    if (!due_.empty()) read_for_those_due(place);
    forget_those_over();
}

void QueryWalk::read_for_those_due(std::size_t place) try {
    const ProcessTable& processes = shard_.processes;
    state_.clear();
    Visited visited{.name = processes.name_at(place), .buffer = state_};
    const auto read_for_each = [&] {
        for (QueryRun* const run : due_) {
            attempt(*run, [&] {
                run->read(place, visited);
                work_ns_ += run->take_nanoseconds();
            });
        }
    };
    if (processes.rests(place) && !processes.habit_at(place).is_parked) {
        visited.type = processes.type_at(place);
        visited.saved = processes.resting_state_at(place, state_);
        read_for_each();
    } else {
        processes.peek(place, [&](const Process& process) {
            visited.process = &process;
            visited.type = process.instance ? &process.instance.type() : nullptr;
            read_for_each();
        });
    }
    work_ns_ += (processes.is_on_disk(place) ? disk_ns : record_ns) + state_.size() * saved_byte_ns;
} catch (const std::runtime_error& error) {
    for (QueryRun* const run : due_) run->fail(failure_to_read(error));
    has_ended_any_ = true;
}

}  // namespace tandem::runtime
