#include "runtime/state/holds.hpp"

#include <algorithm>

namespace tandem::runtime {

void Holds::set(std::string_view receiver, Signal signal) {
    const auto held = by_receiver_.try_emplace(std::string(receiver)).first;
    if (const Signal before = std::exchange(held->second, signal); before != signal) {
        count(before, -1);
        count(signal, 1);
        if (before.halt != Signal::Halt::nobody) halts_.erase({before.halt, held->first});
        if (signal.hops != 0 && signal.halt != Signal::Halt::nobody) halts_.emplace(signal.halt, held->first);
    }
    if (signal.hops == 0) by_receiver_.erase(held);
}

void Holds::count(Signal signal, int times) {
    if (signal.hops != 0 && signal.hops < limits::pressure_hops) counts_by_hops_[signal.hops] += times;
}

std::uint8_t Holds::fewest_hops() const {
    const auto is_used = [](std::int32_t holds) { return holds != 0; };
    return static_cast<std::uint8_t>(std::ranges::find_if(counts_by_hops_, is_used) - counts_by_hops_.begin());
}

std::optional<std::string_view> Holds::first_with(Signal::Halt halt) const {
    const auto first = halts_.lower_bound({halt, {}});
    if (first == halts_.end() || first->first != halt) return std::nullopt;
    return first->second;
}

std::optional<std::string_view> Holds::first_to_halt(bool is_halting) const {
    if (halts_.empty()) return std::nullopt;
    const auto firm = first_with(Signal::Halt::all);
    const auto mild = is_halting ? std::nullopt : first_with(Signal::Halt::unless_halting);
    return firm && (!mild || firm < mild) ? firm : mild;
}

}  // namespace tandem::runtime
