// Keeps a cut (runtime/cut/cuts.hpp) true to the order that runs through clients. Whoever hears from a shard that has
// cut may write to one that has not, and bears no stamp. So the gate holds the answers of every entry from the cut on,
// until the cut's seal or its end is committed. The seal comes only once all shards have cut.
// The hold ends sooner if the gateway says that the cut has its place in every committed log, so that no shard waits
// for another's node.
//
// A primary that has waited too long drops the cut. So a clock can spoil a cut, and can never make a wrong one.
#pragma once

#include <span>
#include <vector>

#include "base/fifo.hpp"
#include "protocol/node_frames.hpp"

namespace tandem {

class CutWait {
public:
    // The cuts that are taken and not sealed after that entry.
    void follow(LogIndex entry, std::span<const CutId> unsealed, Instant now);
    // For each request that is logged, other than an input.
    void on_logged(LogIndex entry, Endpoint from, std::uint64_t id, ByteView request);
    void let_go(std::span<const CutId> placed);

    // The last entry whose answers may leave, once all up to `committed` have run and are committed.
    [[nodiscard]] LogIndex answerable_through(LogIndex committed) const;
    // Whether the seal itself waits for this answer.
    [[nodiscard]] bool lets_pass(const output::Answer& answer) const;
    // Call it once the gate has seen the outputs of these entries.
    void forget_through(LogIndex committed);

    // Each is returned once, and must then be dropped.
    [[nodiscard]] std::vector<CutId> take_overdue(Instant now);

private:
    static constexpr Duration least_patience = std::chrono::milliseconds(250);

    struct Cut {
        CutId id{};
        LogIndex taken_at{};
        Instant due;
        std::optional<LogIndex> over_at;
    };
    struct LoggedStep {
        LogIndex entry{};
        Endpoint from;
        std::uint64_t id = 0;
        CutId cut{};
        CutStep step{};
    };

    std::vector<Cut> cuts_;  // The oldest first.
    Fifo<LoggedStep> steps_;
    Duration patience_ = least_patience;
    Instant dropped_at_;
};

}  // namespace tandem
