#include "runtime/process_table.hpp"

namespace tandem::runtime {

Process& ProcessTable::add(std::string_view name) {
    Process& process = *all_.emplace_back(std::make_unique<Process>());
    process.name = name;
    process.place = static_cast<std::uint32_t>(all_.size() - 1);
    by_name_.insert(&process);
    return process;
}

void ProcessTable::tidy_rare(Process& process) {
    if (process.ties && process.ties->empty()) process.ties.reset();
    if (process.instance || process.ties || process.output || !process.producers.empty()) return;
    by_name_.erase(&process);
    const std::uint32_t place = process.place;
    all_.back()->place = place;
    std::swap(all_[place], all_.back());
    all_.pop_back();
}

}  // namespace tandem::runtime
