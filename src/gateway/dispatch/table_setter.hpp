// Has shard 0 change a shared table (runtime/all/tables.hpp), and waits until every shard has switched. Does no I/O.
#pragma once

#include <functional>

#include "base/wanted.hpp"
#include "gateway/dispatch/calls.hpp"

namespace tandem::gateway {

struct TableResult {
    enum class Kind : std::uint8_t { done, refused, held, unknown };

    Kind kind = Kind::done;
    std::string detail;
    std::uint64_t version = 0;
};

// `message` must be a sound value of the table's type.
void set_table(Calls& calls, std::string name, std::string message, std::function<void(const TableResult&)> done,
               Consent consent = {});

}  // namespace tandem::gateway
