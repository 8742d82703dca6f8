// The copies of one call that have been sent. A refusal leaves no trace in the shard, so it speaks only for its own
// copy: any other may have taken effect, or may yet.
#pragma once

#include <cstdint>

namespace tandem {

class Attempts {
public:
    // A copy's number goes into this many low bits of its id.
    static constexpr unsigned bits = 3;

    void add() {
        are_several_ = are_several_ || latest_ != 0;
        latest_ = (latest_ + 1U) & mask;
        has_lost_track_ = has_lost_track_ || (open_ & bit_of(latest_)) != 0;
        open_ |= bit_of(latest_);
    }
    // The copy with that id had no effect. Its answer may come twice.
    void close(std::uint64_t id) { open_ &= static_cast<std::uint8_t>(~bit_of(id)); }

    [[nodiscard]] std::uint8_t latest() const { return latest_; }
    [[nodiscard]] bool are_several() const { return are_several_; }
    [[nodiscard]] bool is_latest(std::uint64_t id) const { return (id & mask) == latest_; }
    [[nodiscard]] bool has_open() const { return open_ != 0 || has_lost_track_; }
    [[nodiscard]] bool has_open_besides(std::uint64_t id) const {
        return (open_ | bit_of(id)) != bit_of(id) || has_lost_track_;
    }

private:
    static constexpr unsigned mask = (1U << bits) - 1;
    static std::uint8_t bit_of(std::uint64_t id) { return static_cast<std::uint8_t>(1U << (id & mask)); }

    std::uint8_t latest_ = 0;
    std::uint8_t open_ = 0;
    bool are_several_ = false;
    bool has_lost_track_ = false;  // Two open copies have had one number.
};

}  // namespace tandem
