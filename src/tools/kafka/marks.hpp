// Rising numbers that a bridge keeps in the cluster for one partition. A position costs two commits on every shard,
// which is too much for each batch. So a mark is the number of a producer that sends only blanks, all to one name that
// fits
// --to. That costs one commit on one shard, and starts no process. A token that cannot reach that name uses positions.
#pragma once

#include "tools/kafka/positions.hpp"

namespace tandem::kafka {

class Marks {
public:
    Marks(const InOptions& options, std::int32_t partition, PatientClient& client);

    // NAME:PARTITION:KIND.
    [[nodiscard]] std::string producer(std::string_view kind) const;
    // Zero if it has never been raised.
    std::uint64_t read(std::string_view kind);
    // Returns once the cluster has this number or a higher one.
    void raise(std::string_view kind, std::uint64_t number);

private:
    [[nodiscard]] rest::Request request_for(std::string_view kind) const;

    PatientClient& client_;
    std::string partitions_producer_;
    std::string process_;
    bool is_out_of_reach_;
};

}  // namespace tandem::kafka
