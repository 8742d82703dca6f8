// The numbered inputs that a shard has lately taken, and that are no longer their producer's latest. They let it know
// an honest repeat from a sender that does not vouch for its count, however many other inputs came during a failover.
#pragma once

#include <algorithm>
#include <array>
#include <vector>

#include "protocol/input_notes.hpp"
#include "protocol/requests.hpp"

namespace tandem::runtime {

// Times here are served times: see ShardState::served.
struct DisplacedInputs {
    static constexpr Duration kept_for = std::chrono::minutes(1);
    static constexpr std::size_t run_size = 2048;
    static constexpr std::size_t most_runs = 128;  // Every snapshot's layer has them all, in up to 2 MiB.

    // A run is sorted once it is full, which makes it its own index.
    struct Run {
        WallTime latest;
        std::vector<wire::Fixed64> marks;
        friend bool operator==(const Run&, const Run&) = default;
    };
    std::vector<Run> runs;  // Oldest first.

    void add(const request::Input& input, InputDigest digest, WallTime now) {
        if (runs.empty() || runs.back().marks.size() >= run_size) {
            expire(now);
            if (runs.size() >= most_runs) runs.erase(runs.begin());
            runs.emplace_back();
        }
        Run& run = runs.back();
        run.latest = now;
        run.marks.push_back(mark_of(input, digest));
        if (run.marks.size() == run_size) std::ranges::sort(run.marks);
    }

    // Whether an input with this digest had that number. If not, another may have had it, or it may be too old.
    [[nodiscard]] bool has(const request::Input& input, InputDigest digest) const {
        return std::ranges::any_of(runs, [mark = mark_of(input, digest)](const Run& run) {
            return run.marks.size() == run_size ? std::ranges::binary_search(run.marks, mark)
                                                : std::ranges::count(run.marks, mark) != 0;
        });
    }

    void expire(WallTime now) {
        std::erase_if(runs, [&](const Run& run) { return run.latest < now - kept_for; });
    }

    static wire::Fixed64 mark_of(const request::Input& input, InputDigest digest) {
        const std::array<std::uint64_t, 3> numbers{static_cast<std::uint64_t>(input.producer), input.seq, digest};
        return wire::Fixed64{
            hash64(ByteView(reinterpret_cast<const char*>(numbers.data()), sizeof numbers), hash64(input.process))};
    }

    friend bool operator==(const DisplacedInputs&, const DisplacedInputs&) = default;
};

}  // namespace tandem::runtime
