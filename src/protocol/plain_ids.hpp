// A reader that knows nothing of eras keeps a single number, the *plain id* of its last record. That is the record's
// number plus an offset. The offset is zero until a restore or a recovery, which sets it to the microsecond at which it
// took place. So plain ids only rise, and two histories share no id beyond the point at which they part, even if both
// come from one backup. journal/plain-ids.md has the design.
#pragma once

#include <vector>

#include "protocol/eras.hpp"

namespace tandem {

using PlainId = std::uint64_t;  // Fits a JavaScript number.

// For a history that begins now.
IdOffset id_offset_after(IdOffset previous, WallTime now);

// From the record `first` on, an output's ids have this offset.
struct IdJump {
    IdOffset offset = 0;
    RecordNumber first = 0;
    friend bool operator==(const IdJump&, const IdJump&) = default;
};

// An output lists its jumps ahead of its eras, in a snapshot and in the answer to a Subscribe.
EraStart as_listed(IdJump jump);
std::vector<IdJump> jumps_in(std::span<const EraStart> listed);
std::span<const EraStart> eras_in(std::span<const EraStart> listed);

// Turns the numbers of one output's records into their plain ids, and back.
class PlainIds {
public:
    PlainIds() = default;
    explicit PlainIds(std::span<const EraStart> listed);

    [[nodiscard]] const std::vector<IdJump>& jumps() const { return jumps_; }
    [[nodiscard]] PlainId id_of(RecordNumber number) const;
    // The last record up to `last` whose id follows on from that of `first` without a jump.
    [[nodiscard]] RecordNumber end_of_run(RecordNumber first, RecordNumber last) const;

    struct Place {
        RecordNumber number = 0;
        // If not, the id is of another history, and `number` is the last record that both are sure to have.
        bool is_own = false;
    };
    // `latest` is the output's last record, or any from `id` on.
    [[nodiscard]] Place find(PlainId id, RecordNumber latest) const;

private:
    std::vector<IdJump> jumps_;
};

// No output has so many records, so this can only be an id with an offset.
inline bool has_id_offset(std::uint64_t position) {
    return position >= PlainId{1} << 50U && position < PlainId{1} << 53U;
}

}  // namespace tandem
