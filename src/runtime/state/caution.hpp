// After a handler has failed, a shard is *cautious* for a while: it saves a process's state before each event of that
// kind, so that another throw is undone on the spot. Without a saved state a throw costs the copy a reload. The process
// parks just the same either way, so caution never affects what a log yields, and is not in a snapshot.
#pragma once

#include "runtime/state/process.hpp"

namespace tandem::runtime {

class Caution {
public:
    // A process has parked on a message with this fingerprint at that time, or is about to try it again.
    void raise(std::uint32_t fingerprint, WallTime at) {
        constexpr Duration length = std::chrono::minutes(1);
        // With one surprise for each kind of message, every copy could be reloading at once.
        fingerprint_ = is_raised(at) && fingerprint != fingerprint_ ? any_message : fingerprint;
        until_ = std::max(until_, at + length);
    }
    [[nodiscard]] bool is_raised(WallTime now) const { return now < until_; }

    // Whether the state is to be saved before this event. Large, busy processes would slow the shard too much.
    bool admit(const Process& process, std::uint32_t fingerprint, WallTime now) {
        constexpr std::uint64_t always_cheap = 4 * limits::kib;
        constexpr std::uint64_t process_bytes_per_second = 64 * limits::mib;
        constexpr std::uint64_t shard_bytes_per_second = 512 * limits::mib;
        if (fingerprint_ != any_message && fingerprint != fingerprint_) return false;
        const std::uint64_t size = process.audited_size;
        if (size <= always_cheap) return true;
        if (size * (process.rate.per_second(now) + 1) > process_bytes_per_second) return false;
        if (now - second_began_ >= std::chrono::seconds(1)) {
            second_began_ = now;
            saved_bytes_ = 0;
        }
        saved_bytes_ += size;
        return saved_bytes_ <= shard_bytes_per_second;
    }

private:
    static constexpr std::uint32_t any_message = 0;

    WallTime until_;
    std::uint32_t fingerprint_ = any_message;
    WallTime second_began_;
    std::uint64_t saved_bytes_ = 0;
};

}  // namespace tandem::runtime
