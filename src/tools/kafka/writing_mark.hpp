// Kafka forgets a group that has been idle for some days, and with it a writer's note. That looks like a first start.
// So the cluster keeps, as a position under the group's name, whether a writer may have left records unacknowledged.
#pragma once

#include "tools/kafka/running.hpp"

namespace tandem::kafka {

// With a token that may not use positions, it is never set.
class WritingMark {
public:
    WritingMark(const ClusterFile& cluster, std::string name, PatientClient& client);

    // As it was found.
    [[nodiscard]] bool was_set() const { return found_ % 2 == 1; }
    // A held cluster gives its records, but raises no position. So this gives up soon, and must be called again now
    // and then.
    void try_to_set();
    // Once all that was written is acknowledged. It does nothing if a later writer has set the mark.
    void clear();

private:
    enum class Stage : std::uint8_t { untried, unanswered, set, denied };

    [[nodiscard]] std::uint64_t own_number() const { return (found_ + 1) | 1U; }
    std::optional<rest::Response> try_to_raise(std::uint64_t number);

    std::string name_;
    PatientClient& client_;
    rest::Client hasty_client_;
    std::uint64_t found_;
    Stage stage_ = Stage::untried;
    Instant next_try_;
};

}  // namespace tandem::kafka
