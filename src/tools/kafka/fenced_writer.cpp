#include "tools/kafka/fenced_writer.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/check.hpp"

namespace tandem::kafka {
namespace {

constexpr int step_ms = 1000;     // A step that takes longer goes on, and the next call waits for it again.
constexpr int offsets_ms = 5000;  // This one begins anew, so it must have time for several round trips.

}  // namespace

FencedWriter::FencedWriter(const Settings& settings, const std::string& topic, std::string name,
                           const PatientClient& client)
    : topic_(topic), name_(std::move(name)), client_(client), writer_(settings, topic, name_) {
    carry_out("take the transactional id " + name_,
              [&] { return rd_kafka_init_transactions(writer_.handle().get(), step_ms); });
}

// Otherwise the topic's readers would wait for the transaction to time out.
FencedWriter::~FencedWriter() {
    if (is_open_) const Error ignored(rd_kafka_abort_transaction(writer_.handle().get(), 2 * step_ms));
}

void FencedWriter::carry_out(std::string_view what, const std::function<rd_kafka_error_t*()>& step) {
    ask_until_answered(writer_.handle(), what, client_, [&] {
        const Error error(step());
        const rd_kafka_resp_err_t code = rd_kafka_error_code(error.get());
        if (!error || rd_kafka_error_is_retriable(error.get()) != 0) return code;
        writer_.poll(0);
        // A record's own failure says more.
        if (writer_.failure() && writer_.failure()->lasts()) throw KafkaError(*writer_.failure());
        throw KafkaError(code, fmt::format("cannot {}: {}", what, rd_kafka_error_string(error.get())));
    });
}

void FencedWriter::begin() {
    if (is_open_) return;
    carry_out("begin a transaction", [&] { return rd_kafka_begin_transaction(writer_.handle().get()); });
    is_open_ = true;
}

void FencedWriter::write(std::int32_t partition, std::string_view key, std::string_view value,
                         std::span<const Header> headers) {
    begin();
    for (; !writer_.write(key, value, headers, nullptr, partition); client_.pause({})) {
        writer_.poll(10);
        if (writer_.failure()) throw KafkaError(*writer_.failure());
    }
}

void FencedWriter::commit(std::string_view text) {
    begin();
    rd_kafka_t* const handle = writer_.handle().get();
    const Partitions offsets(rd_kafka_topic_partition_list_new(1));
    rd_kafka_topic_partition_t& first = *rd_kafka_topic_partition_list_add(offsets.get(), topic_.c_str(), 0);
    first.offset = 0;
    first.metadata_size = text.size();
    first.metadata = rd_kafka_mem_malloc(handle, text.size());  // The list frees it.
    std::ranges::copy(text, static_cast<char*>(first.metadata));
    const std::unique_ptr<rd_kafka_consumer_group_metadata_t, Destroyer<rd_kafka_consumer_group_metadata_destroy>>
        group(rd_kafka_consumer_group_metadata_new(name_.c_str()));
    carry_out(fmt::format("write to {} under the group {}", topic_, name_),
              [&] { return rd_kafka_send_offsets_to_transaction(handle, offsets.get(), group.get(), offsets_ms); });
    carry_out("commit to " + topic_, [&] { return rd_kafka_commit_transaction(handle, step_ms); });
    is_open_ = false;
    writer_.poll(0);
    TANDEM_CHECK(writer_.confirmed() == writer_.written());
}

}  // namespace tandem::kafka
