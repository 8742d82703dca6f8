// Turns a lane's looks at its shards and its disk into figures that do not flicker. No I/O.
//
// An overloaded primary pushes back, catches up a little, takes more, and now and then hands over. So a shard counts as
// overloaded from its tenth push-back until it has had none for three seconds, even if it is no longer led here.
// One that pushes back because it gets nothing done is stuck, which is another matter.
#pragma once

#include <map>

#include "cluster/load.hpp"

namespace tandem {

class LoadMeter {
public:
    static constexpr Duration interval = std::chrono::milliseconds(100);

    // Call it about every `interval`. `unsynced_for` is the age of the oldest write that is not yet on the disk.
    void look(const std::vector<LedShard>& led, Duration unsynced_for, Instant now);
    // For the time since the last call. Its percentage is only that of the disk, or of slow work.
    LoadFigures take(Instant now);

private:
    struct Shard {
        std::uint64_t events = 0;
        LogIndex done{};
        Instant advanced_at;
        Instant led_at;
        Instant pushed_back_at;
        std::uint64_t push_backs = 0;
        std::optional<std::uint64_t> ended_names_bytes;
    };

    std::map<ShardId, Shard> shards_;
    Instant looked_at_;
    std::optional<Instant> taken_at_;
    std::int64_t looks_ = 0;
    std::int64_t looks_at_rationing_ = 0;
    Duration unsynced_sum_{};
};

}  // namespace tandem
