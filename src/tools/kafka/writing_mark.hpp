// Kafka forgets a group that has been idle for some days, and with it a writer's note. That looks like a first start.
// So the cluster keeps, as a position under the group's name, whether a writer may have left records unacknowledged.
#pragma once

#include "tools/kafka/running.hpp"

namespace tandem::kafka {

// With a token that may not use positions, it is never set.
class WritingMark {
public:
    WritingMark(std::string name, PatientClient& client);

    // As it was found.
    [[nodiscard]] bool was_set() const { return found_ % 2 == 1; }
    void set();
    // Once all that was written is acknowledged. It does nothing if a later writer has set the mark.
    void clear();

private:
    [[nodiscard]] std::uint64_t own_number() const { return (found_ + 1) | 1U; }

    std::string name_;
    PatientClient& client_;
    std::uint64_t found_;
    bool is_set_ = false;
};

}  // namespace tandem::kafka
