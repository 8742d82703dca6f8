// What the copies that one lane takes have in common: how much they may have on order, and whether they get on.
#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <vector>

#include "replication/tuning.hpp"

namespace tandem {

// How far some work has fallen behind the slowest rate that sound hardware would manage.
class Arrears {
public:
    explicit Arrears(std::int64_t bytes_per_ms) : bytes_per_ms_(bytes_per_ms) {}

    // A copy that ends counts for more than its bytes, since even an empty one takes a round trip and a sync.
    // Nothing is saved up for later.
    void pay(std::size_t bytes, bool ends_a_copy, Instant now) {
        const Duration worth = time_for(bytes) + (ends_a_copy ? Duration{15'000} : Duration{});
        paid_until_ = std::min(paid_until_ + worth, now);
    }
    void excuse(Instant now) { paid_until_ = now; }
    [[nodiscard]] Duration since(Instant start, Instant now) const { return now - std::max(start, paid_until_); }
    [[nodiscard]] Duration time_for(std::size_t bytes) const {
        return Duration{1000 * static_cast<std::int64_t>(bytes) / bytes_per_ms_};
    }

private:
    std::int64_t bytes_per_ms_;
    Instant paid_until_;
};

class CopyPace {
public:
    explicit CopyPace(const Tuning& tuning) : tuning_(tuning) {}

    // One source for each download under way.
    void set_downloads(const std::vector<BoxId>& sources, Instant now) {
        downloads_ = sources.size();
        has_chunk_ = has_chunk_ && has_downloads();
        std::erase_if(sources_, [&](const auto& known) { return std::ranges::count(sources, known.first) == 0; });
        for (const BoxId source : sources) {
            if (const auto [added, is_new] = sources_.try_emplace(source, slowest_link); is_new)
                added->second.excuse(now);
        }
    }
    [[nodiscard]] bool has_downloads() const { return downloads_ != 0; }

    // The sources share this box's link, so each is held to its part of the rate.
    void on_chunk(BoxId source, std::size_t bytes, bool is_last, Instant now) {
        has_chunk_ = true;
        const auto known = sources_.find(source);
        if (known != sources_.end()) known->second.pay(bytes * sources_.size(), is_last, now);
    }
    void excuse(BoxId source, Instant now) {
        if (const auto known = sources_.find(source); known != sources_.end()) known->second.excuse(now);
    }
    // Time before `start` does not count, here and for the disk.
    [[nodiscard]] Duration link_arrears(BoxId source, Instant start, Instant now) const {
        const auto known = sources_.find(source);
        return known == sources_.end() ? Duration{} : known->second.since(start, now);
    }

    // Small chunks keep each turn short, so downloads ask for more only as far as the round trip calls for it.
    [[nodiscard]] std::uint64_t bytes_on_order() const {
        const std::uint64_t in_flight = tuning_.copy_bytes_per_ms * round_trip_ / std::chrono::milliseconds(1);
        return std::max(in_flight, tuning_.chunk_bytes);
    }
    // Until a link has proved quick, a large chunk might be asked for again, and sent twice, while still on its way.
    [[nodiscard]] std::uint64_t first_length(BoxId source, Instant now) const {
        const bool is_quick = has_chunk_ && link_arrears(source, {}, now) < tuning_.fetch_retry_after / 2;
        return is_quick ? tuning_.largest_chunk() : tuning_.chunk_bytes / 8;
    }
    [[nodiscard]] std::uint64_t share_of(std::uint64_t bytes) const {
        return bytes / std::max<std::size_t>(1, downloads_) + 1;
    }
    [[nodiscard]] Duration round_trip() const { return round_trip_; }
    // It rises slowly, or a busy moment would make chunks larger, and the lane busier.
    void note_round_trip(Duration took) { round_trip_ = std::min(took, round_trip_ + (took - round_trip_) / 4); }

    // The store finishes saves in the order in which they began.
    void on_save_began(std::size_t bytes, Instant now) {
        if (saves_.empty()) disk_.excuse(now);
        saves_.push_back(bytes);
    }
    void on_saved(Instant now) {
        disk_.pay(saves_.front(), true, now);
        saves_.pop_front();
    }
    void excuse_disk(Instant now) { disk_.excuse(now); }
    [[nodiscard]] Duration disk_arrears(Instant start, Instant now) const {
        return saves_.empty() ? Duration{} : disk_.since(start, now) - disk_.time_for(std::ranges::max(saves_));
    }

private:
    static constexpr std::int64_t slowest_link = 10'000;  // Bytes a millisecond, like the next.
    static constexpr std::int64_t slowest_disk = 50'000;

    const Tuning& tuning_;
    std::map<BoxId, Arrears> sources_;
    Arrears disk_{slowest_disk};
    std::deque<std::size_t> saves_;
    std::size_t downloads_ = 0;
    bool has_chunk_ = false;  // Since there were last no downloads.
    Duration round_trip_{};
};

}  // namespace tandem
