// The requests and the answers of shared tables. They belong to the families in requests.hpp.
#pragma once

#include "base/buffer.hpp"

namespace tandem {
namespace request {

// The first two are for shard 0.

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

// Gateways send it in this form. The id tells a repeat from another client's change to the same value.
struct SetTableOnce {
    SetTable set;
    std::uint64_t id = 0;  // Unique to its gateway.
};

// The next two copy the tables to a shard that a recovery has set back.

// Answered by the NamedTable that follows this name, or by NotFound.
struct NextTable {
    ByteView after;
};

// Answered by Done. It does nothing unless the shard has an older version, or none.
struct AdoptTable {
    ByteView name;
    std::uint64_t version = 0;
    ByteView message;
};

}  // namespace request

namespace answer {

struct Table {
    std::uint64_t version = 0;  // Zero if it has never been set.
    ByteView message;
};

struct NamedTable {
    request::AdoptTable table;
};

}  // namespace answer
}  // namespace tandem
