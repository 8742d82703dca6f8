// After a handler has failed, a shard is *cautious* for a while: it saves a process's state before each event of that
// kind, so that another throw or clean crash is undone on the spot. Without a saved state it costs the copy a reload.
// The process parks just the same either way, but caution follows from the log, so that no backup is caught out where
// its primary was not.
#pragma once

#include "runtime/state/process.hpp"

namespace tandem::runtime {

struct Caution {
    static constexpr std::uint32_t any_message = 0;

    WallTime until;
    std::uint32_t message = any_message;  // A fingerprint.
    WallTime second_began;
    std::uint64_t saved_bytes = 0;  // In that second.

    // A process has parked on a message with this fingerprint at that time, or is about to try it again.
    void raise(std::uint32_t fingerprint, WallTime at) {
        constexpr Duration length = std::chrono::minutes(1);
        // With one surprise for each kind of message, every copy could be reloading at once.
        message = is_raised(at) && fingerprint != message ? any_message : fingerprint;
        until = std::max(until, at + length);
    }
    [[nodiscard]] bool is_raised(WallTime now) const { return now < until; }

    // Whether the state is to be saved before this event. Large, busy processes would slow the shard too much.
    bool admit(const Process& process, std::uint32_t fingerprint, WallTime now) {
        constexpr std::uint64_t always_cheap = 4 * limits::kib;
        constexpr std::uint64_t process_bytes_per_second = 64 * limits::mib;
        constexpr std::uint64_t shard_bytes_per_second = 512 * limits::mib;
        if (message != any_message && fingerprint != message) return false;
        const std::uint64_t size = process.audited_size;
        if (size <= always_cheap) return true;
        if (size * (process.rate.per_second(now) + 1) > process_bytes_per_second) return false;
        if (now - second_began >= std::chrono::seconds(1)) {
            second_began = now;
            saved_bytes = 0;
        }
        saved_bytes += size;
        return saved_bytes <= shard_bytes_per_second;
    }
};

}  // namespace tandem::runtime
