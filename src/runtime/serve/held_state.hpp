// A large state that a node keeps while a gateway fetches its parts, so that the process can carry on meanwhile.
// It is no part of any shard's state. A node holds one at a time.
#pragma once

#include "base/hash.hpp"
#include "protocol/requests.hpp"
#include "runtime/limits.hpp"

namespace tandem::runtime {

class HeldState {
public:
    [[nodiscard]] bool is_in_use(WallTime now) const {
        return !bytes_.empty() && now - used_at_ < limits::state_part_patience;
    }
    void drop_if_abandoned(WallTime now) {
        if (!is_in_use(now)) bytes_ = Buffer();
    }

    // Returns the checksum by which its parts are asked for.
    wire::Fixed64 hold(Buffer bytes) {
        bytes_ = std::move(bytes);
        return checksum_ = wire::Fixed64{hash64(bytes_.view())};
    }

    // Calls `use` with the part, which lacks a summary. False if that state is not held.
    bool serve(wire::Fixed64 checksum, std::uint64_t offset, WallTime now, const auto& use) {
        if (checksum != checksum_ || offset >= bytes_.size()) return false;
        used_at_ = now;
        const ByteView part = bytes_.view().substr(offset, limits::state_part_bytes);
        use(answer::StatePart{{.state = part}, bytes_.size(), checksum_});
        if (offset + part.size() == bytes_.size()) bytes_ = Buffer();
        return true;
    }

private:
    Buffer bytes_;
    wire::Fixed64 checksum_{};
    WallTime used_at_;
};

}  // namespace tandem::runtime
