// The few requests that Tandem makes of etcd, and what their replies mean. A reply of any shape is safe to read.
// etcd's JSON leaves out false and zero, and writes 64-bit numbers as strings and bytes in base64.
#pragma once

#include <boost/json/value.hpp>
#include <optional>
#include <string>
#include <vector>

#include "io/etcd/seat_shell.hpp"

namespace tandem::etcd {

struct Request {
    std::string_view path;
    Blob body;
};
using Reply = std::optional<boost::json::value>;  // Empty after an error or a timeout.

Request status_request();
SeatStatus read_status(const boost::json::value& reply);

// Stores the map if the store holds version `expected` or, given none, if it is empty.
Request swap_request(std::optional<std::uint64_t> expected, std::uint64_t version, ByteView map,
                     std::string_view key_prefix = "tandem/");
struct Swapped {
    bool won = false;
    std::uint64_t revision = 0;
    std::string stored;  // The map that the store holds, if the swap lost.
};
Swapped read_swap(const boost::json::value& reply);

// What the store holds after that answer to a swap of `offered`. Null if it is empty.
Blob map_after(const Swapped& swapped, const Blob& offered);

// Changes nothing, but is refused whenever a swap would be, for want of space or permission.
Request trial_write_request(std::string_view key_prefix);

Request version_request(std::string_view key_prefix);
std::optional<std::uint64_t> read_version(const boost::json::value& reply);

Request compaction_request(std::uint64_t revision);

Request step_request(const Step& step);
std::vector<ListedMember> read_members(const boost::json::value& reply);

}  // namespace tandem::etcd
