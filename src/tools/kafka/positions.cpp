#include "tools/kafka/positions.hpp"

#include <fmt/format.h>

#include <boost/json/value.hpp>

#include "base/hash.hpp"

namespace tandem::kafka {
namespace {

// The position of NAME:begun.
constexpr std::uint64_t name_is_beginning = 1;
constexpr std::uint64_t name_has_begun = 2;

// The position of NAME:PARTITION:to has a serial that makes it rise, the destination, and a bit for "open".
constexpr unsigned serial_shift = 33;
constexpr std::uint64_t destination_mask = 0xFFFF'FFFFU;

// The position of NAME:PARTITION:seen has a record's offset plus one, and below that its digest.
constexpr unsigned digest_bits = 20;
constexpr Duration landmark_interval = std::chrono::seconds(10);  // A bridge that starts reads that much again.
// No topic is deleted, made and filled sooner.
constexpr Duration shortest_lull = std::chrono::seconds(1);

std::uint64_t landmark_at(const rd_kafka_message_t& record) {
    const auto time = static_cast<std::uint64_t>(rd_kafka_message_timestamp(&record, nullptr));
    const std::uint64_t digest = hash64(value_of(record), hash64(key_of(record), time));
    const std::uint64_t number = static_cast<std::uint64_t>(record.offset) + 1;
    return number > UINT64_MAX >> digest_bits ? 0 : number << digest_bits | digest >> (64 - digest_bits);
}

std::int64_t offset_of_landmark(std::uint64_t landmark) {
    return static_cast<std::int64_t>(landmark >> digest_bits) - 1;
}

std::string position_path(std::string_view producer) {
    return fmt::format("/v1/producers/{}/position", rest::percent_encode(producer));
}

// For what the bridge has noted of itself, which stays true though a shard has lost it.
std::uint64_t read_highest(PatientClient& client, std::string_view producer) {
    return read_position_and_timeline(client, producer).highest;
}

std::string producer_of_change(const InOptions& options, std::int32_t partition) {
    return producer_of(options, partition) + ":since";
}

}  // namespace

std::string producer_of(const InOptions& options, std::int32_t partition) {
    return fmt::format("{}:{}", options.name, partition);
}

PositionRead read_position_and_timeline(PatientClient& client, std::string_view producer) {
    rest::Response response = client.ask({.target = position_path(producer)});
    const boost::json::object body = response.json().as_object();
    return {body.at("position").to_number<std::uint64_t>(),
            body.at(body.contains("highest") ? "highest" : "position").to_number<std::uint64_t>(),
            response.headers["tandem-timeline"], response.headers["tandem-history"]};
}

void raise_position(PatientClient& client, std::string_view producer, std::uint64_t from, std::uint64_t to,
                    const std::string& timeline) {
    const rest::Response response = client.call({"PUT",
                                                 position_path(producer),
                                                 fmt::format(R"({{"from":{},"to":{}}})", from, to),
                                                 {{"Tandem-Timeline", timeline}}});
    if (response.status == 409) throw WentBack();
    if (!response.ok()) throw std::runtime_error(fmt::format("the position of {}: {}", producer, response.problem()));
}

void begin_name(const InOptions& options, PatientClient& client, const std::function<std::vector<Offsets>()>& look_up) {
    const std::string mark = options.name + ":begun";
    if (read_highest(client, mark) == name_has_begun) return;
    const std::vector<Offsets> partitions = look_up();
    std::vector<std::int32_t> unread;
    for (std::int32_t partition = 0; std::cmp_less(partition, partitions.size()); ++partition) {
        if (read_highest(client, producer_of(options, partition)) == 0) unread.push_back(partition);
    }
    // A bridge of 0.6.0 left no mark, and stored nothing for a partition that had no record while it ran.
    const bool is_of_0_6_0 = unread.size() < partitions.size() && read_highest(client, mark) == 0;
    if (!is_of_0_6_0) raise_position(client, mark, 0, name_is_beginning);
    for (const std::int32_t partition : unread) {
        const auto [oldest, end] = partitions[static_cast<std::size_t>(partition)];
        if (oldest == 0 || (is_of_0_6_0 && oldest != end)) continue;
        // Another bridge may have finished first, and its reader must find any gap that has opened since.
        if (read_highest(client, mark) == name_has_begun) return;
        log("Partition {} of {} begins at offset {}.", partition, options.topic, oldest);
        raise_position(client, producer_of(options, partition), 0, static_cast<std::uint64_t>(oldest));
    }
    raise_position(client, mark, 0, name_has_begun);
}

std::uint64_t first_offset_of_destination(const InOptions& options, std::int32_t partition, PatientClient& client) {
    return read_highest(client, producer_of_change(options, partition));
}

PartitionClaim::PartitionClaim(const InOptions& options, std::int32_t partition, const PositionRead& start,
                               PatientClient& client)
    : client_(client),
      producer_(producer_of(options, partition) + ":to"),
      destination_(hash64(options.to) & destination_mask) {
    const std::uint64_t mark = read_highest(client, producer_);
    serial_ = mark >> serial_shift;
    const bool is_open = (mark & 1U) != 0;
    const bool has_changed = mark != 0 && (mark >> 1U & destination_mask) != destination_;
    if (has_changed && (is_open || start.position < start.highest)) {
        throw std::runtime_error(fmt::format(
            "the last bridge to read partition {} of {} had another --to, and did not stop in good order or has since "
            "lost inputs, so records "
            "could be applied twice. Run it again with that --to until it has caught up, and stop it with SIGTERM. Or "
            "accept the repeats, by deleting the producer {}",
            partition, options.topic, producer_));
    }
    if (has_changed) raise_position(client, producer_of_change(options, partition), 0, start.position);
    // A bridge of 0.6.0 did not say how it had stopped.
    was_left_open_ = is_open || start.position < start.highest || (mark == 0 && start.position != 0);
    store(/*is_open=*/true);
}

void PartitionClaim::give_up(bool has_caught_up) {
    if (has_caught_up || !was_left_open_) store(/*is_open=*/false);
}

void PartitionClaim::store(bool is_open) {
    raise_position(client_, producer_, 0, ++serial_ << serial_shift | destination_ << 1U | (is_open ? 1U : 0U));
}

Landmark::Landmark(const InOptions& options, std::int32_t partition, const RecordFinder& finder, PatientClient& client)
    : options_(options),
      partition_(partition),
      finder_(finder),
      producer_(producer_of(options, partition) + ":seen"),
      stored_(read_highest(client, producer_)) {}

std::int64_t Landmark::offset_to_read_from(std::int64_t first, std::int64_t oldest) const {
    const std::int64_t offset = offset_of_landmark(stored_);
    return std::clamp(offset < oldest ? first - 1 : offset, oldest, first);
}

void Landmark::compare_with(const rd_kafka_message_t& record) const {
    if (record.offset != offset_of_landmark(stored_) || landmark_at(record) == stored_) return;
    throw std::runtime_error(fmt::format(
        "partition {} of {} has another record at offset {} than the cluster has had. If the topic has been made "
        "anew, give another --name. To go on from the position all the same, delete the producer {}",
        partition_, options_.topic, record.offset, producer_));
}

void Landmark::find_again(const PatientClient& client) const {
    if (stored_ == 0) return;
    if (const Record found = finder_.find(partition_, offset_of_landmark(stored_), client)) compare_with(*found);
}

void Landmark::pass(const std::vector<Record>& records, const PatientClient& client) {
    if (records.empty()) return;
    if (steady_now() - passed_at_ >= shortest_lull) find_again(client);
    passed_at_ = steady_now();
    for (const Record& record : records) compare_with(*record);
    latest_ = landmark_at(*records.back());
}

void Landmark::store(PatientClient& client) {
    if (latest_ <= stored_) return;
    find_again(client);
    raise_position(client, producer_, 0, latest_);
    stored_ = latest_;
    next_store_ = steady_now() + landmark_interval;
}

bool Landmark::is_due() const {
    return steady_now() >= next_store_;
}

}  // namespace tandem::kafka
