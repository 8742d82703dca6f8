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
    std::string token;  // From a login, if etcd wants one.
};
using Reply = std::optional<boost::json::value>;  // Empty after an error or a timeout.

// The reason in an answer that is no reply, cut short and made printable. `parsed` is null unless `body` is JSON.
std::string read_refusal(const boost::json::value& parsed, std::string_view body);

Request login_request(std::string_view user, std::string_view password);
std::string read_login_token(const boost::json::value& reply);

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

// Changes no key, but is refused whenever a swap of a map of that size would be, for want of space or permission or as
// too large. Like any write it is a synced entry in etcd's log, even if it is then refused.
Request trial_write_request(std::string_view key_prefix, std::size_t map_bytes);

Request version_request(std::string_view key_prefix);
std::optional<std::uint64_t> read_version(const boost::json::value& reply);

Request map_request(std::string_view key_prefix);
std::string read_map(const boost::json::value& reply);

// The two below each give one key a new revision and leave its value, so a box needs no right that a swap does not.
// A knock asks whether a majority still keeps this map, and that majority's coordinator answers.
Request knock_request(std::string_view key_prefix);
Request answer_request(std::string_view key_prefix);
// For `read_revision`, of the latest answer or swap.
Request last_answer_request(std::string_view key_prefix);
// That of the last write to the key which was read, or zero. After a `version_request` it is a knock's or a swap's.
std::uint64_t read_revision(const boost::json::value& reply);

Request compaction_request(std::uint64_t revision);

Request step_request(const Step& step);
std::vector<ListedMember> read_members(const boost::json::value& reply);

}  // namespace tandem::etcd
