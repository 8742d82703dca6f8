// Hears of changes to the parts of a shard that a snapshot saves one by one, while each is still as it was.
#pragma once

#include <cstddef>
#include <cstdint>

namespace tandem::runtime {

using KeyNumber = std::uint64_t;  // How many idempotency keys the shard had taken before that one.

class ChangeWatcher {
public:
    virtual ~ChangeWatcher() = default;

    // Only for the first change at that place since ProcessTable::take_changes.
    virtual void before_process_changes(std::size_t place) = 0;
    // That key, and perhaps later ones.
    virtual void before_key_changes(KeyNumber /*key*/) {}
};

}  // namespace tandem::runtime
