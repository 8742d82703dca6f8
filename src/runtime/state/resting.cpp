#include "runtime/state/resting.hpp"

#include <algorithm>

namespace tandem::runtime {
namespace {

// Beside a larger state the record hardly counts, and copying the state would.
constexpr std::size_t largest_block = 512;

struct Head {
    ByteView name;
    std::size_t habit = 0;
    std::uint64_t events = 0;
    std::uint32_t audited_size = 0;
    std::uint8_t audit_shift = 0;
};

bool can_rest(const Process& process) {
    const bool has_timers = process.timers && !process.timers->is_unused();
    const bool may_be_small = process.audited_size < largest_block && !process.outgrew_rest;
    if (!may_be_small || has_timers || process.ties || process.output) return false;
    if (!process.producers.is_settled()) return false;  // A sweep must be able to reach it.
    if (!process.instance) return !process.producers.empty();
    const ProcessType& type = process.instance.type();
    return !type.chores->distrusts(type.destroying());  // Each rest would leak.
}

std::size_t habit_of(const Process& process, Resting::Habits& habits) {
    constexpr std::size_t most_with_producers = 100;  // Every process may have a producer of its own.
    Resting::Habit habit{process.instance ? &process.instance.type() : nullptr, process.tally,
                         process.producers.only_one()};
    auto found = std::ranges::find(habits, habit);
    if (found == habits.end() && habits.size() >= most_with_producers) {
        habit.only_producer.reset();
        found = std::ranges::find(habits, habit);
    }
    if (found == habits.end()) found = habits.insert(found, habit);
    return static_cast<std::size_t>(found - habits.begin());
}

}  // namespace

std::unique_ptr<Resting> Resting::pack(Process& process, Habits& habits, Buffer& scratch) {
    if (!can_rest(process)) return nullptr;
    const std::size_t habit = habit_of(process, habits);
    scratch.clear();
    wire::put(scratch, Head{process.name, habit, process.events, process.audited_size, process.audit_shift});
    process.rate.save(scratch);
    if (const std::optional<ProducerId>& producer = habits[habit].only_producer) {
        wire::put(scratch, process.producers.numbering(*producer));
    } else {
        process.producers.save(scratch);
    }
    const std::size_t state_at = scratch.size();
    if (process.instance) process.save_state(scratch);
    if (scratch.size() > largest_block ||
        (process.instance && !process.instance.can_be_replaced_by(scratch.view().substr(state_at)))) {
        process.outgrew_rest = true;
        scratch = Buffer();  // The state has grown since its audit, by any amount.
        return nullptr;
    }
    return std::unique_ptr<Resting>(new (scratch.view()) Resting(process.place, scratch.view()));
}

Resting::Resting(std::uint32_t at, ByteView bytes) : place(at), size_(static_cast<std::uint32_t>(bytes.size())) {
    bytes.copy(reinterpret_cast<char*>(this + 1), bytes.size());
}

Instance::Saved Resting::unpack(const Habits& habits, Process& process) const {
    wire::Reader in(bytes());
    const auto head = in.get<Head>();
    const Habit& habit = habits[head.habit];
    process.name = head.name;
    process.place = place;
    process.events = head.events;
    process.audited_size = head.audited_size;
    process.tally = habit.tally;
    process.audit_shift = head.audit_shift;
    process.rate.load(in);
    if (habit.only_producer) {
        process.producers = Producers(*habit.only_producer, in.get<Numbering>());
    } else {
        process.producers.load(in);
    }
    return {habit.type, in.rest()};
}

std::optional<std::uint16_t> Resting::tally(const Habits& habits) const {
    const Habit& habit = habits[wire::Reader(bytes()).get<Head>().habit];
    return habit.type == nullptr ? std::nullopt : std::optional(habit.tally);
}

std::unique_ptr<Process> Resting::wake(const Habits& habits) const {
    auto process = std::make_unique<Process>();
    if (const Instance::Saved saved = unpack(habits, *process); saved.type != nullptr) process->instance.keep(saved);
    return process;
}

}  // namespace tandem::runtime
