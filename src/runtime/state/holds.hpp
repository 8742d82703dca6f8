// What congested receivers have asked of one process. A broadcast's sender can be held by a whole fleet, and is
// reconsidered at each change, so no question here walks the holds.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "runtime/limits.hpp"
#include "runtime/state/letters.hpp"

namespace tandem::runtime {

class Holds {
public:
    // A signal of zero hops lifts the hold.
    void set(std::string_view receiver, Signal signal);
    void clear() { *this = {}; }

    [[nodiscard]] bool empty() const { return by_receiver_.empty(); }
    [[nodiscard]] std::size_t size() const { return by_receiver_.size(); }
    [[nodiscard]] bool contains(std::string_view receiver) const { return by_receiver_.contains(receiver); }
    [[nodiscard]] auto begin() const { return by_receiver_.begin(); }
    [[nodiscard]] auto end() const { return by_receiver_.end(); }

    // At most limits::pressure_hops, which is also the answer if there is no hold.
    [[nodiscard]] std::uint8_t fewest_hops() const;
    // The first by name of the receivers that stop the process from running. `is_halting` says whether the process
    // stops its own feeders.
    [[nodiscard]] std::optional<std::string_view> first_to_halt(bool is_halting) const;

private:
    void count(Signal signal, int times);
    [[nodiscard]] std::optional<std::string_view> first_with(Signal::Halt halt) const;

    std::map<std::string, Signal, std::less<>> by_receiver_;
    std::set<std::pair<Signal::Halt, std::string>> halts_;
    std::array<std::int32_t, limits::pressure_hops> counts_by_hops_{};
};

}  // namespace tandem::runtime
