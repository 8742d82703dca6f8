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

std::string producer_of_beginning(const InOptions& options) {
    return options.name + ":begun";
}

std::string producer_of_change(const InOptions& options, std::int32_t partition) {
    return producer_of(options, partition) + ":since";
}

PositionRead position_in(rest::Response response) {
    const boost::json::object body = response.json().as_object();
    return {body.at("position").to_number<std::uint64_t>(),
            body.at(body.contains("highest") ? "highest" : "position").to_number<std::uint64_t>(),
            response.headers["tandem-timeline"], response.headers["tandem-history"],
            body.contains("furthest") ? body.at("furthest").to_number<std::uint64_t>() : 0};
}

// Of the bridges with a default name, whose producers begin with `start`. Empty if the token may not list them.
std::string find_other_default_name(const InOptions& options, std::string_view start, PatientClient& client) {
    const rest::Response listing = client.call({.target = "/v1/producers"});
    if (!listing.ok()) return {};
    const boost::json::value body = listing.json();
    for (const boost::json::value& producer : body.at("producers").as_array()) {
        const std::string_view whole = producer.at("name").as_string();
        const std::string_view name = whole.substr(0, whole.rfind(':'));
        const bool is_of_partition = whole.find_first_not_of("0123456789", name.size() + 1) == std::string_view::npos;
        if (is_of_partition && name.starts_with(start) && name != options.name) return std::string(name);
    }
    return {};
}

}  // namespace

std::string producer_of(const InOptions& options, std::int32_t partition) {
    return fmt::format("{}:{}", options.name, partition);
}

std::string fill_pattern(std::string_view pattern, std::string_view key, std::int32_t partition) {
    constexpr std::string_view key_word = "$key";
    constexpr std::string_view partition_word = "$partition";
    std::string name;
    for (std::size_t at = 0; (at = pattern.find('$')) != std::string_view::npos;) {
        name += pattern.substr(0, at);
        pattern.remove_prefix(at);
        const bool is_key = pattern.starts_with(key_word);
        is_key ? name.append(key) : name.append(std::to_string(partition));
        pattern.remove_prefix(is_key ? key_word.size() : partition_word.size());
    }
    return name.append(pattern);
}

PositionRead read_position_and_timeline(PatientClient& client, std::string_view producer) {
    return position_in(client.ask({.target = position_path(producer)}));
}

std::string group_of(const InOptions& options, PatientClient& client) {
    const std::string cluster =
        client.ask({.target = position_path(producer_of_beginning(options))}).headers["tandem-cluster"];
    return cluster.empty() ? options.name : fmt::format("{}:{}", options.name, cluster);  // A box of 0.6.1 names none.
}

std::uint64_t read_highest(PatientClient& client, std::string_view producer) {
    return read_position_and_timeline(client, producer).highest;
}

rest::Request raising(std::string_view producer, std::uint64_t from, std::uint64_t to, const std::string& timeline) {
    return {"PUT",
            position_path(producer),
            fmt::format(R"({{"from":{},"to":{}}})", from, to),
            {{"Tandem-Timeline", timeline}}};
}

void raise_position(PatientClient& client, std::string_view producer, std::uint64_t from, std::uint64_t to,
                    const std::string& timeline) {
    const rest::Response response = client.call(raising(producer, from, to, timeline));
    if (response.status == 409) throw WentBack();
    if (!response.ok()) throw std::runtime_error(fmt::format("the position of {}: {}", producer, response.problem()));
}

std::uint64_t read_highest_if_allowed(PatientClient& client, std::string_view producer) {
    rest::Response response = client.call({.target = position_path(producer)});
    return response.ok() ? position_in(std::move(response)).highest : 0;
}

// The position of kafka:TOPIC:TYPE is a hash of the first reader's name. A bridge of 0.7.0 has left none.
void require_first_reader_or_name(const InOptions& options, PatientClient& client) {
    const std::string type = options.to.substr(0, options.to.find('/'));
    const std::string mark = fmt::format("kafka:{}:{}", options.topic, type);
    const std::uint64_t own = hash64(options.name) >> 1U | 1U;
    const std::uint64_t first = read_highest_if_allowed(client, mark);
    if (first == own) return;
    if (!options.is_named && read_highest(client, producer_of_beginning(options)) == 0 &&
        read_highest(client, producer_of(options, 0)) == 0) {
        const std::string other = find_other_default_name(options, mark + '/', client);
        if (first != 0 || !other.empty()) {
            throw std::runtime_error(
                fmt::format("a bridge with {} has given {} to processes of the type {}, and this one would begin again "
                            "at the oldest "
                            "record. To go on from where that one is, give its name as --name. To read the whole "
                            "topic, give --name "
                            "'{}'",
                            other.empty() ? "another name" : fmt::format("the name '{}'", other), options.topic, type,
                            options.name));
        }
    }
    if (first == 0) client.call(raising(mark, 0, own));  // It may be denied.
}

void begin_name(const InOptions& options, PatientClient& client, const std::function<std::vector<Offsets>()>& look_up) {
    const std::string mark = producer_of_beginning(options);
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

}  // namespace tandem::kafka
