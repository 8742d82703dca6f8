// How many bytes a transaction may have. A backlog is read far faster than a broker with a quota takes it, and a
// transaction that times out has been written for nothing.
#pragma once

#include <algorithm>

#include "base/ids.hpp"

namespace tandem::kafka {

class TransactionSize {
public:
    explicit TransactionSize(Duration timeout) : timeout_(timeout) {}

    [[nodiscard]] std::size_t most_bytes() const { return most_bytes_; }

    // A quota lets a burst pass at full speed, so the limit grows only in small steps.
    void note_commit(std::size_t bytes, Duration took) {
        if (took > timeout_ / 5) {
            most_bytes_ = std::min(most_bytes_, std::max(bytes / 2, fewest_bytes));
        } else if (bytes >= most_bytes_ && took < timeout_ / 15) {
            most_bytes_ += most_bytes_ / 4;
        }
    }
    // It cannot be told whether the transaction timed out, or was fenced.
    void note_failure(std::size_t bytes) {
        if (bytes != 0) most_bytes_ = std::clamp(std::min(most_bytes_, bytes) / 2, fewest_bytes, first_bytes);
    }

private:
    static constexpr std::size_t first_bytes = std::size_t{256} << 10U;
    static constexpr std::size_t fewest_bytes = std::size_t{4} << 10U;

    Duration timeout_;
    std::size_t most_bytes_ = first_bytes;
};

}  // namespace tandem::kafka
