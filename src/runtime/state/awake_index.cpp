#include "runtime/state/awake_index.hpp"

#include "base/check.hpp"

namespace tandem::runtime {
namespace {

// A lookup that goes past its first slot is mispredicted, and an erasure looks at each process up to the next free
// slot.
std::size_t most_processes_in(std::size_t slots) {
    return slots / 8 * 3;
}

}  // namespace

void AwakeIndex::put(Process& process) {
    const std::uint64_t hash = hash64(process.name);
    std::size_t at = hash & mask();
    while (!slots_[at].is_free()) at = (at + 1) & mask();
    slots_[at] = {hash, &process};
    TANDEM_CHECK(slots_[at].process() == &process);
}

void AwakeIndex::resize(std::size_t slots) {
    constexpr std::size_t look_ahead = 32;
    const auto before = std::move(slots_);
    slots_.assign(slots, Slot{});
    for (std::size_t at = 0; at < before.size(); ++at) {
        if (at + look_ahead < before.size()) prefetch_lines<1>(before[at + look_ahead].process());
        if (!before[at].is_free()) put(*before[at].process());
    }
}

void AwakeIndex::insert(Process& process) {
    if (++count_ > most_processes_in(slots_.size())) resize(2 * slots_.size());
    put(process);
}

void AwakeIndex::erase(const Process& process) {
    std::size_t at = hash64(process.name) & mask();
    while (slots_[at].process() != &process) at = (at + 1) & mask();
    slots_[at] = {};
    // A lookup stops at a free slot, so those that follow the new one must find their places again.
    for (at = (at + 1) & mask(); !slots_[at].is_free(); at = (at + 1) & mask())
        put(*std::exchange(slots_[at], {}).process());
    // Not while it is small, since each entry may wake hundreds that rest again at its end.
    constexpr std::size_t most_slots_kept = 8192;
    if (32 * --count_ < slots_.size() && slots_.size() > most_slots_kept) resize(slots_.size() / 4);
}

}  // namespace tandem::runtime
