// Moves something large from one box to another in chunks. The receiver asks for each, which paces the sender, and
// keeps as many on order as the round trip calls for. It carries on after a broken link or a damaged chunk, and starts
// again if the sender has. Unless clients wait for the copy, each of the two ends keeps to its lane's leeway.
#pragma once

#include <array>
#include <map>

#include "replication/log/replica.hpp"

namespace tandem {

// What a box sends for all that it holds of a shard.
struct SentHoldings {
    Position snapshot_position;
    ByteView snapshot;
    std::string entries;
};

class Download {
public:
    // `snapshot_from` is as in peer::Fetch.
    Download(LaneContext& lane, ShardId shard, BoxId source, std::optional<peer::SnapshotFrom> snapshot_from);
    // Of the snapshot that the source keeps from that checkpoint.
    Download(LaneContext& lane, ShardId shard, BoxId source, wire::Fixed64 checkpoint_ticket,
             std::uint64_t expected_bytes);
    // Of a patch for a copy that has made those changes after that entry.
    Download(LaneContext& lane, ShardId shard, BoxId source, LogIndex after, ByteView changes);
    Download(const Download&) = delete;
    Download& operator=(const Download&) = delete;
    ~Download() { --of_its_kind(); }

    [[nodiscard]] BoxId source() const { return source_; }
    [[nodiscard]] wire::Fixed64 ticket() const { return ticket_; }
    [[nodiscard]] std::optional<peer::SnapshotFrom> snapshot_from() const { return snapshot_from_; }
    // The source says nothing, not even that the copy is being made.
    [[nodiscard]] bool is_abandoned() const;
    // Returns the whole with its last chunk.
    std::optional<ShardSnapshot> on(BoxId from, const peer::Chunk& chunk);
    void retry_if_overdue();

private:
    [[nodiscard]] bool is_of_a_copy() const { return snapshot_from_ != peer::only_the_checkpoint && changes_.empty(); }
    std::size_t& of_its_kind() { return is_of_a_copy() ? lane_.downloads : lane_.checkpoint_downloads; }
    void fetch(std::uint64_t length);
    [[nodiscard]] bool has_more_to_order() const {
        return upload_ != wire::Fixed64{} && asked_ < whole_->view().size();
    }
    void fill_window();
    void order_chunks();
    void go_back();

    LaneContext& lane_;
    ShardId shard_;
    BoxId source_;
    std::optional<peer::SnapshotFrom> snapshot_from_;
    wire::Fixed64 ticket_;
    std::string changes_;  // Empty unless it is of a patch.
    wire::Fixed64 upload_{};
    BinPtr whole_;
    char* memory_ = nullptr;
    std::uint64_t received_ = 0;
    std::uint64_t asked_ = 0;
    std::uint64_t window_ = 0;  // Grows with each chunk, and starts afresh after a loss.
    Duration round_trip_ = Duration::max();
    Instant began_at_;  // When the source had the whole ready.
    Instant went_back_at_;
    Instant heard_at_ = lane_.now;
    Instant probe_at_;
};

// What this lane is handing out: a snapshot to each joiner or spare, or its holdings to a claimant that needs them.
class Uploads {
public:
    explicit Uploads(LaneContext& lane) : lane_(lane) {}

    // `changes` are those of a FetchPatch.
    void on(BoxId from, const peer::Fetch& fetch, Replica& replica, ByteView changes = {});
    void on(BoxId from, const peer::Fetched& fetched);
    void on(const peer::Checkpoint& checkpoint, Replica& replica);
    void offer(ShardId shard, const ShardSnapshot& snapshot);
    // Takes the holdings away if they were read for an upload.
    void on_read(std::uint64_t ticket, Holdings& holdings);
    void sweep();
    // Drops what may hold the erased process. Whoever still wants it is given a newer one.
    void drop(const Erasure& erasure);
    [[nodiscard]] bool empty() const { return uploads_.empty(); }

private:
    using Key = std::pair<ShardId, BoxId>;
    struct Upload {
        peer::Fetch fetch;  // The latest.
        Instant asked_at;
        bool is_patch = false;
        bool wants_snapshot = false;  // The node has yet to be asked for it.
        std::uint64_t read_ticket = 0;
        std::string unsynced;  // The log in memory when the read began, which the disk may not have yet.
        ShardSnapshot content;
        // With `unsynced`, these surround the state to make SentHoldings. Encoding those would stall the lane.
        std::string before_state;
        std::string before_entries;
        std::string entries;
        wire::Fixed64 id{};  // Zero until it is ready.

        [[nodiscard]] bool is_checkpoint() const { return fetch.snapshot_from == peer::only_the_checkpoint; }
        [[nodiscard]] bool is_ready() const { return id != wire::Fixed64{}; }
        [[nodiscard]] std::array<ByteView, 5> parts() const;
    };

    void report_checkpoint(const peer::Checkpoint& checkpoint, const ShardSnapshot& snapshot);
    void begin(Key key, Upload& upload, const ShardSnapshot& content);
    [[nodiscard]] bool is_urgent(const Upload& upload) const;
    void request_snapshot_if_due(Upload& upload);
    void answer_held();
    void answer(BoxId to, const peer::Fetch& fetch, const Upload& upload);

    LaneContext& lane_;
    std::map<Key, Upload> uploads_;
    std::vector<std::pair<BoxId, peer::Fetch>> held_;  // For lack of leeway, oldest first.
    std::map<ShardId, peer::Checkpoint> checkpoints_;  // Those whose snapshots have yet to be taken.
};

}  // namespace tandem
