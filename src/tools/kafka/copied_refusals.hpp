// How far each process's refusals are in the topic for bad records. A parked process can keep a partition's position
// back until the cluster has forgotten which records the others refused. A bridge that starts then learns here that
// it need not copy them on suspicion. The marks are the numbers of the producer NAME:PARTITION:copied, which sends
// only blanks. Each lies with its process, so it goes back with that in a restore or a recovery.
#pragma once

#include <map>

#include "tools/kafka/batches.hpp"
#include "tools/kafka/running.hpp"

namespace tandem::kafka {

class CopiedRefusals {
public:
    CopiedRefusals(const std::string& partitions_producer, PatientClient& client);

    // Whether a stored mark shows that the record with this number has been copied if it was refused.
    [[nodiscard]] bool covers(const std::string& process, std::uint64_t number);
    // The record must be in the topic by the next `store`, unless it needs no copy.
    void note(const std::string& process, std::uint64_t number);
    // Whether a record of that process may yet be refused, whose number is at most this.
    using IsOpen = std::function<bool(const std::string& process, std::uint64_t number)>;
    // Stores the marks beyond `position`. It keeps for its next call those that get no answer, or are open.
    void store(std::uint64_t position, const IsOpen& is_open, const PostBatch& post);

private:
    using Marks = std::map<std::string, std::uint64_t>;  // By process.

    std::string producer_;
    PatientClient& client_;
    Marks looked_up_;
    Marks unstored_;
};

}  // namespace tandem::kafka
