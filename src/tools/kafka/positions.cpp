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

std::string position_path(std::string_view producer) {
    return fmt::format("/v1/producers/{}/position", rest::percent_encode(producer));
}

}  // namespace

std::string producer_of(const InOptions& options, std::int32_t partition) {
    return fmt::format("{}:{}", options.name, partition);
}

std::uint64_t read_position(PatientClient& client, std::string_view producer) {
    return client.ask({.target = position_path(producer)}).at("position").to_number<std::uint64_t>();
}

void raise_position(PatientClient& client, std::string_view producer, std::uint64_t from, std::uint64_t to) {
    const rest::Response response =
        client.call({"PUT", position_path(producer), fmt::format(R"({{"from":{},"to":{}}})", from, to)});
    if (response.status == 409) throw WentBack();
    if (!response.ok()) throw std::runtime_error(fmt::format("the position of {}: {}", producer, response.problem()));
}

void begin_name(const InOptions& options, PatientClient& client, const std::function<std::vector<Offsets>()>& look_up) {
    const std::string mark = options.name + ":begun";
    if (read_position(client, mark) == name_has_begun) return;
    const std::vector<Offsets> partitions = look_up();
    std::vector<std::int32_t> unread;
    for (std::int32_t partition = 0; std::cmp_less(partition, partitions.size()); ++partition) {
        if (read_position(client, producer_of(options, partition)) == 0) unread.push_back(partition);
    }
    // A bridge of 0.6.0 left no mark, and stored nothing for a partition that had no record while it ran.
    const bool is_of_0_6_0 = unread.size() < partitions.size() && read_position(client, mark) == 0;
    if (!is_of_0_6_0) raise_position(client, mark, 0, name_is_beginning);
    for (const std::int32_t partition : unread) {
        const auto [oldest, end] = partitions[static_cast<std::size_t>(partition)];
        if (oldest == 0 || (is_of_0_6_0 && oldest != end)) continue;
        // Another bridge may have finished first, and its reader must find any gap that has opened since.
        if (read_position(client, mark) == name_has_begun) return;
        log("Partition {} of {} begins at offset {}.", partition, options.topic, oldest);
        raise_position(client, producer_of(options, partition), 0, static_cast<std::uint64_t>(oldest));
    }
    raise_position(client, mark, 0, name_has_begun);
}

PartitionClaim::PartitionClaim(const InOptions& options, std::int32_t partition, std::uint64_t position,
                               PatientClient& client)
    : client_(client),
      producer_(producer_of(options, partition) + ":to"),
      destination_(hash64(options.to) & destination_mask) {
    const std::uint64_t mark = read_position(client, producer_);
    serial_ = mark >> serial_shift;
    const bool is_open = (mark & 1U) != 0;
    if (is_open && (mark >> 1U & destination_mask) != destination_) {
        throw std::runtime_error(fmt::format(
            "the last bridge to read partition {} of {} had another --to, and did not stop in good order, so records "
            "could be applied twice. Run it again with that --to until it has caught up, and stop it with SIGTERM. Or "
            "accept the repeats, by deleting the producer {}",
            partition, options.topic, producer_));
    }
    was_left_open_ = is_open || (mark == 0 && position != 0);  // A bridge of 0.6.0 did not say how it had stopped.
    store(/*is_open=*/true);
}

void PartitionClaim::give_up(bool has_caught_up) {
    if (has_caught_up || !was_left_open_) store(/*is_open=*/false);
}

void PartitionClaim::store(bool is_open) {
    raise_position(client_, producer_, 0, ++serial_ << serial_shift | destination_ << 1U | (is_open ? 1U : 0U));
}

}  // namespace tandem::kafka
