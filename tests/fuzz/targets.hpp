// Every parser that Tandem wrote, as a function of any bytes. A target returns whether the parser accepted them, and
// stops the program if a promise of that parser is broken. Where a checksum would turn nearly every input away, the
// target also computes it, so that what lies behind is reached.
#pragma once

#include <string>
#include <vector>

#include "base/check.hpp"
#include "base/wire.hpp"
#include "protocol/entry.hpp"

namespace tandem::fuzz {

using Seeds = std::vector<std::string>;

struct Target {
    std::string name;
    bool (*run)(ByteView input) = nullptr;
    Seeds (*seeds)() = nullptr;  // Inputs that it accepts.
};

std::vector<Target> frame_targets();
std::vector<Target> stored_targets();
std::vector<Target> node_targets();
std::vector<Target> handler_targets();
std::vector<Target> series_targets();
std::vector<Target> field_targets();
std::vector<Target> text_targets();

inline std::vector<Target> all_targets() {
    std::vector<Target> all;
    for (const auto& group : {frame_targets(), stored_targets(), node_targets(), handler_targets(), series_targets(),
                              field_targets(), text_targets()}) {
        all.insert(all.end(), group.begin(), group.end());
    }
    return all;
}

template <class Family, class... Frames>
std::string frames_of(const Frames&... frames) {
    Buffer out;
    (wire::put_frame<Family>(out, frames), ...);
    return std::string(out.view());
}

inline std::string entry_of(std::uint64_t index, ByteView events, ShardId shard = 0, Duration later = {}) {
    return wire::encode(Entry{
        shard, {Term{1}, LogIndex{index}}, Term{index > 1 ? 1U : 0U}, WallTime(std::chrono::hours(1)) + later, events});
}

}  // namespace tandem::fuzz
