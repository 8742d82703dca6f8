#include "runtime/process_table.hpp"

#include "base/check.hpp"

namespace tandem::runtime {

Process& ProcessTable::add(std::string_view name) {
    Process& process = *all_.emplace_back(std::make_unique<Process>());
    process.name = name;
    process.place = static_cast<std::uint32_t>(all_.size() - 1);
    if (4 * all_.size() <= 3 * slots_.size()) {
        index(process);
    } else {
        slots_.assign(2 * slots_.size(), Slot{});
        for (const auto& each : all_) index(*each);
    }
    return process;
}

void ProcessTable::index(Process& process) {
    const std::uint64_t hash = hash64(process.name);
    std::size_t at = hash & mask();
    while (!slots_[at].is_free()) at = (at + 1) & mask();
    slots_[at] = {hash, &process};
    TANDEM_CHECK(slots_[at].process() == &process);
}

void ProcessTable::unindex(const Process& process) {
    std::size_t at = hash64(process.name) & mask();
    while (slots_[at].process() != &process) at = (at + 1) & mask();
    slots_[at] = {};
    // A lookup stops at a free slot, so those that follow the new one must find their places again.
    for (at = (at + 1) & mask(); !slots_[at].is_free(); at = (at + 1) & mask()) {
        index(*std::exchange(slots_[at], {}).process());
    }
}

void ProcessTable::tidy_rare(Process& process) {
    if (process.ties && process.ties->empty()) process.ties.reset();
    if (process.instance || process.ties || process.output || !process.producers.empty()) return;
    unindex(process);
    const std::uint32_t place = process.place;
    all_.back()->place = place;
    std::swap(all_[place], all_.back());
    all_.pop_back();
}

}  // namespace tandem::runtime
