// The requests and the answer of shared tables, all for shard 0. They belong to the families in requests.hpp.
#pragma once

#include "base/buffer.hpp"

namespace tandem {
namespace request {

// Answered by Table.
struct ReadTable {
    ByteView name;
    bool awaits_change = false;  // It is then answered by Busy while any table is changing, and without the value.
};

// Answered by Done once the change has begun, or by Refused; by Busy during a deploy; by NotFound after another change.
struct SetTable {
    ByteView name;
    std::uint64_t version = 0;  // One more than the table has, so that a late repeat cannot undo a later change.
    ByteView message;
};

}  // namespace request

namespace answer {

struct Table {
    std::uint64_t version = 0;  // Zero if it has never been set.
    ByteView message;
};

}  // namespace answer
}  // namespace tandem
