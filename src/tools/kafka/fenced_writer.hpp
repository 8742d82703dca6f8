// Writes records to a topic in transactions, each together with a short text. Of all the writers of one name, Kafka
// lets only the latest commit. The name is the transactional id, and that of the group whose offset carries the text.
#pragma once

#include "tools/kafka/kafka.hpp"

namespace tandem::kafka {

// Each call outlasts an outage until the transaction times out. It throws KafkaError, after which the writer must be
// replaced, or what the client's `pause` does.
class FencedWriter {
public:
    // Returns once no earlier writer of that name can commit anything more.
    FencedWriter(const Settings& settings, const std::string& topic, std::string name, const PatientClient& client);
    FencedWriter(const FencedWriter&) = delete;
    FencedWriter& operator=(const FencedWriter&) = delete;
    ~FencedWriter();

    void write(std::int32_t partition, std::string_view key, std::string_view value, std::span<const Header> headers);
    // All that has been written since the last commit, which may be nothing.
    void commit(std::string_view text);

private:
    void begin();
    void carry_out(std::string_view what, const std::function<rd_kafka_error_t*()>& step);

    std::string topic_;
    std::string name_;
    const PatientClient& client_;
    Writer writer_;
    bool is_open_ = false;
};

}  // namespace tandem::kafka
