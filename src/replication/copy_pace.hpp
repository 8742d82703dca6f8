// What the copies that one lane takes have in common: how much they may have on order, and whether they get on.
#pragma once

#include <algorithm>
#include <utility>

#include "replication/tuning.hpp"

namespace tandem {

// How far some work has fallen behind the slowest rate that sound hardware would manage.
class Arrears {
public:
    explicit Arrears(std::int64_t bytes_per_ms) : bytes_per_ms_(bytes_per_ms) {}

    // A copy that ends counts for more than its bytes, since even an empty one takes a round trip and a sync.
    // Nothing is saved up for later.
    void pay(std::size_t bytes, bool ends_a_copy, Instant now) {
        const Duration worth = time_for(bytes) + (ends_a_copy ? Duration{25'000} : Duration{});
        paid_until_ = std::max(paid_until_, std::min(paid_until_ + worth, now));
    }
    // Forgives the past, and the time that `bytes` may take from now.
    void excuse(Instant now, std::size_t bytes = 0) { paid_until_ = std::max(paid_until_, now + time_for(bytes)); }
    [[nodiscard]] Duration since(Instant start, Instant now) const { return now - std::max(start, paid_until_); }

private:
    [[nodiscard]] Duration time_for(std::size_t bytes) const {
        return Duration{1000 * static_cast<std::int64_t>(bytes) / bytes_per_ms_};
    }

    std::int64_t bytes_per_ms_;
    Instant paid_until_;
};

class CopyPace {
public:
    explicit CopyPace(const Tuning& tuning) : tuning_(tuning) {}

    void set_downloads(std::size_t count, Instant now) {
        if (std::exchange(downloads_, count) == 0) fetching.excuse(now);
    }
    [[nodiscard]] bool has_downloads() const { return downloads_ != 0; }

    // Small chunks keep each turn short, so downloads ask for more only as far as the round trip calls for it.
    [[nodiscard]] std::uint64_t bytes_on_order() const {
        const std::uint64_t in_flight = tuning_.copy_bytes_per_ms * round_trip_ / std::chrono::milliseconds(1);
        return std::max(in_flight, tuning_.chunk_bytes);
    }
    [[nodiscard]] std::uint64_t share_of(std::uint64_t bytes) const {
        return bytes / std::max<std::size_t>(1, downloads_) + 1;
    }
    [[nodiscard]] Duration round_trip() const { return round_trip_; }
    // It rises slowly, or a busy moment would make chunks larger, and the lane busier.
    void note_round_trip(Duration took) { round_trip_ = std::min(took, round_trip_ + (took - round_trip_) / 4); }

    Arrears fetching{2'000};
    Arrears saving{20'000};

private:
    const Tuning& tuning_;
    std::size_t downloads_ = 0;
    Duration round_trip_{};
};

}  // namespace tandem
