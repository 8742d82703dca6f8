// Decides which of the states that clients read are logged (execute/showing.hpp). It is part of the shard's state, so
// that a backup which runs ahead of the transcripts decides as its primary does.
#pragma once

#include <algorithm>
#include <vector>

#include "base/wire.hpp"
#include "runtime/limits.hpp"

namespace tandem::runtime {

struct ShownStates {
    std::vector<wire::Fixed64> latest;  // Each names one version of one state. Oldest first.
    WallTime paid_off_at;

    [[nodiscard]] bool wants(wire::Fixed64 version, WallTime now) const {
        return paid_off_at < now + burst && std::ranges::count(latest, version) == 0;
    }

    void add(wire::Fixed64 version, std::size_t bytes, WallTime now) {
        if (latest.size() >= remembered) latest.erase(latest.begin());
        latest.push_back(version);
        paid_off_at =
            std::clamp(paid_off_at, now, now + burst) + burst * static_cast<std::int64_t>(bookkeeping + bytes) /
                                                            static_cast<std::int64_t>(limits::shown_bytes_per_second);
    }

    friend bool operator==(const ShownStates&, const ShownStates&) = default;

    static constexpr Duration burst = std::chrono::seconds(1);
    static constexpr std::size_t remembered = 32;
    static constexpr std::size_t bookkeeping = 128;
};

}  // namespace tandem::runtime
