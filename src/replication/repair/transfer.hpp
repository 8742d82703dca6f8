// Moves something large from one box to another in chunks. The receiver asks for each, which paces the sender,
// carries on after a broken link or a damaged chunk, and starts again if the sender has.
#pragma once

#include <functional>
#include <map>

#include "replication/log/replica.hpp"

namespace tandem {

class Download {
public:
    Download(LaneContext& lane, ShardId shard, Epoch epoch, BoxId source)
        : lane_(lane),
          shard_(shard),
          epoch_(epoch),
          source_(source),
          length_(lane.copy_pace.first_length(source, lane.now)) {
        fetch_next(lane.copy_pace.round_trip());
    }

    [[nodiscard]] BoxId source() const { return source_; }
    // Returns the whole with its last chunk.
    std::optional<ShardSnapshot> on(BoxId from, const peer::Chunk& chunk);
    void retry_if_overdue();
    // At its pace so far, counting from its start. One that is half done and moving always does.
    [[nodiscard]] bool ends_within(Duration limit) const;

private:
    void fetch_next(Duration last_took);
    void fetch(Duration patience);

    LaneContext& lane_;
    ShardId shard_;
    Epoch epoch_;
    BoxId source_;
    std::uint64_t length_;     // Shrinks on a slow link, so that a chunk comes before it is asked for again.
    std::uint64_t asked_ = 0;  // Last time, before it was shared among the lane's downloads.
    BinPtr whole_;
    char* memory_ = nullptr;
    std::uint64_t received_ = 0;
    wire::Fixed64 upload_{};
    Duration patience_{};
    Instant began_ = lane_.now;
    Instant first_asked_at_;  // For the next chunk, and then most recently.
    Instant asked_at_;
};

// What this lane is handing out: a snapshot to each joiner, or its holdings to a box that recovers a shard.
class Uploads {
public:
    explicit Uploads(LaneContext& lane) : lane_(lane) {}

    // `replica` is the primary's, or null for a shard that is recovering.
    void on(BoxId from, const peer::Fetch& fetch, Replica* replica);
    void on(BoxId from, const peer::Fetched& fetched);
    void offer(ShardId shard, const ShardSnapshot& snapshot);
    void on_read(std::uint64_t ticket, const Holdings& holdings);
    // A snapshot that has been taken waits only for a commit, for which the joiner may be to blame.
    void sweep(const std::function<bool(ShardId)>& has_taken_snapshot);
    [[nodiscard]] bool empty() const { return uploads_.empty(); }

private:
    using Key = std::pair<ShardId, BoxId>;
    struct Upload {
        Epoch epoch{};
        Instant excused_at;
        Instant asked_at;
        std::uint64_t length = 0;
        std::uint64_t read_ticket = 0;
        ShardSnapshot content;  // Its state is null until it is ready.
        wire::Fixed64 id{};
    };

    void begin(Key key, Upload& upload, const ShardSnapshot& content);
    void send_chunk(Key key, const Upload& upload, std::uint64_t offset);

    LaneContext& lane_;
    std::map<Key, Upload> uploads_;
};

}  // namespace tandem
