// A node's copy of one shard: obeys the host's orders for it and makes the reports. What is kept here, unlike the
// ShardState, depends on timing and on the copy's role, and never affects execution.
#pragma once

#include "base/page.hpp"
#include "runtime/flow/planner.hpp"

namespace tandem::runtime {

class SnapshotLoader;

// Gathers reports on consecutive entries of one shard into one from_node::Executed.
class Reports {
public:
    // `time_entry` says how long the entry has taken that has just been executed.
    explicit Reports(std::function<Duration()> time_entry) : time_entry_(std::move(time_entry)) {}

    // Where the next entry's outputs go. They are reported only if `executed` follows.
    Buffer& begin_entry(ShardId shard, Buffer& out);
    void executed(Generation generation, LogIndex index, std::optional<ByteView> transcript);
    void note_went_by_clock(LogIndex index) { pending_.went_by_clock = index; }
    void flush(Buffer& out);

    template <class Frame>
    void put(Buffer& out, const Frame& frame) {
        flush(out);
        wire::put_frame<from_node::Any>(out, frame);
    }

private:
    std::function<Duration()> time_entry_;
    from_node::Executed pending_;  // Nothing is pending while its index is zero.
    Buffer outputs_;
    Buffer transcripts_;
    std::size_t whole_ = 0;  // How much of `outputs_` is from entries that ran to their end.
};

class alignas(page_bytes) Copy {
public:
    Copy(const to_node::Load& load, Workspace& workspace, Reports& reports);
    // Nothing else may be called until this is true. The copy is then running, or has stopped as damaged.
    bool load_piece(SnapshotLoader& loader, std::size_t bytes, Buffer& out);

    // Returns how many steps the entry took.
    std::uint32_t execute(const Entry& entry, std::optional<ByteView> transcript, Buffer& out);
    void lead(Generation generation, Buffer& out);
    void expect(const event::Park& park) { parks_.push_back(park); }
    void follow() { leading_ = false; }
    void bequeath(const to_node::Bequeath& order);
    // Whether a split has numbered the processes afresh since the last call.
    bool take_new_places() { return std::exchange(has_new_places_, false); }

    // Starts to load what every entry touches, without waiting for any of it.
    void prefetch_head() const;
    [[nodiscard]] const ShardState& state() const { return state_; }
    [[nodiscard]] ShardState& state() { return state_; }
    [[nodiscard]] Generation generation() const { return generation_; }
    [[nodiscard]] bool is_leading() const { return leading_; }
    [[nodiscard]] bool is_stopped() const { return stopped_; }

private:
    static constexpr WallTime never = WallTime::max();

    void report_as_primary(Buffer& out);
    void report_unsealed_cuts(Buffer& out);
    void propose_pace(const protocol_10::Pace& pace, Buffer& out);
    void report_census(Buffer& out);
    void ask_for_tick(Buffer& out);
    void report_finding(const Turn& turn, const Finding& finding, Buffer& out);
    void stop_damaged(std::string_view detail, Buffer& out);

    Workspace& workspace_;
    Reports& reports_;
    Generation generation_;
    bool leading_ = false;
    bool stopped_ = false;  // Has faulted, or is damaged.
    bool has_new_places_ = false;
    std::vector<event::Park> parks_;
    std::vector<CutId> unsealed_cuts_;  // As the host was last told.
    WallTime wake_ = never;             // The Wake that the host holds.
    WallTime latest_wake_;
    WallTime proposal_due_ = never;  // Never while the digests have all been proposed.
    WallTime census_due_ = never;    // Never while the figures are unchanged.
    std::size_t parked_in_census_ = 0;
    from_node::Census::Restore restore_in_census_{};
    Planner planner_;
    ShardState state_;
};

}  // namespace tandem::runtime
