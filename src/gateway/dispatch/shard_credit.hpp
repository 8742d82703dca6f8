// How many inputs of one kind a gateway may have on their way to a shard, or waiting there.
// The shard takes them in the order sent, so word of one gives back the credit of all before it, and a lost frame
// loses no credit. A grant lapses unless it is renewed, so the end of a shortage cannot be missed either.
#pragma once

#include <algorithm>

#include "protocol/gateway_frames.hpp"

namespace tandem {

class ShardCredit {
public:
    // All that had been spent once some input was sent. The counts wrap round.
    struct Mark {
        std::uint32_t inputs = 0;
        std::uint32_t bytes = 0;
    };

    [[nodiscard]] bool has_room(Instant now) const { return inputs_out() < limit(now); }
    [[nodiscard]] std::uint32_t bytes_out() const { return spent_.bytes - returned_.bytes; }
    [[nodiscard]] bool is_out(Mark mark) const { return is_after(mark, returned_); }
    [[nodiscard]] std::uint32_t bytes_through(Mark mark) const {
        return is_out(mark) ? mark.bytes - returned_.bytes : 0;
    }
    // The primary has lately said that inputs wait there, and this one may be among them. So it is not lost.
    [[nodiscard]] bool may_be_waiting(Mark mark, Instant now) const {
        return is_holding_ && now < lapses_at_ && is_out(mark);
    }

    Mark spend(std::uint32_t bytes) { return spent_ = {spent_.inputs + 1, spent_.bytes + bytes}; }
    // For an input that was not sent after all.
    [[nodiscard]] Mark nothing() const { return returned_; }
    // Returns the bytes that this frees.
    std::uint32_t return_through(Mark mark) {
        return is_out(mark) ? mark.bytes - std::exchange(returned_, mark).bytes : 0;
    }

    void grant(const to_gateway::Credit& credit, Instant now) {
        limit_ = credit.inputs;
        is_holding_ = credit.is_holding;
        lapses_at_ = now + lease;
    }
    void forget_grant() { lapses_at_ = Instant::min(); }

private:
    static constexpr Duration lease = std::chrono::seconds(1);

    static bool is_after(Mark one, Mark other) { return static_cast<std::int32_t>(one.inputs - other.inputs) > 0; }
    [[nodiscard]] std::uint32_t inputs_out() const { return spent_.inputs - returned_.inputs; }
    [[nodiscard]] std::uint32_t limit(Instant now) const { return now < lapses_at_ ? limit_ : full_credit; }

    Mark spent_;
    Mark returned_;
    Instant lapses_at_ = Instant::min();
    std::uint32_t limit_ = full_credit;
    bool is_holding_ = false;
};

}  // namespace tandem
