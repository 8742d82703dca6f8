// What a gateway allows its clients. docs/limits.md states each of these.
#pragma once

#include <cstddef>

#include "base/ids.hpp"

namespace tandem::gateway::limits {

constexpr std::size_t message_bytes = std::size_t{1} << 20U;
constexpr std::size_t batch_bytes = std::size_t{16} << 20U;
constexpr std::size_t batch_lines = 10'000;
constexpr std::size_t batch_answer_bytes = std::size_t{256} << 20U;  // Beyond this, lines with large replies wait.
constexpr std::size_t module_bytes = std::size_t{64} << 20U;
constexpr std::size_t table_json_bytes = std::size_t{16} << 20U;
constexpr std::size_t command_bytes = std::size_t{64} << 10U;  // The body of any other request.
// Unlike a command, such a body has secrets, and the history does not record it.
constexpr std::size_t service_bytes = std::size_t{32} << 10U;
constexpr std::size_t header_bytes = std::size_t{16} << 10U;
constexpr std::size_t key_bytes = 200;
constexpr std::size_t listed_processes = 10'000;

// For each gateway, so a box allows this many for each of its lanes.
constexpr std::size_t connections = 50'000;
constexpr std::size_t listings = 32;          // At once. Each asks every shard.
constexpr std::size_t consumer_streams = 64;  // Each polls every shard.
constexpr std::size_t arriving_body_bytes = std::size_t{512} << 20U;
constexpr std::size_t large_answer_bytes = std::size_t{128} << 20U;  // Beyond this, no large state is sent.

// A gateway converts about this much to or from JSON before it turns to its other clients.
constexpr std::size_t turn_bytes = std::size_t{128} << 10U;

// For each connection.
constexpr std::size_t unsent_bytes = std::size_t{256} << 10U;       // Beyond this its requests and records wait.
constexpr std::size_t burst_bytes = std::size_t{2} << 20U;          // Records for one write, if it has kept up.
constexpr std::size_t most_unsent_bytes = std::size_t{512} << 20U;  // Answers already asked for cannot wait.
constexpr std::size_t unsent_reply_bytes = std::size_t{16} << 20U;  // Beyond this its large replies wait.
constexpr std::size_t unread_bytes = 2 * header_bytes;              // Unless it has shown a token and is binary.
constexpr std::size_t subscriptions = 100'000;
constexpr std::size_t pending_reads = 1024;
constexpr std::size_t described_bytes = std::size_t{4} << 20U;
constexpr std::size_t described_names = 2048;  // Messages in one description, or fields or enumerators in one type.

constexpr Duration greeting_time = std::chrono::seconds(10);  // To send a request's headers, or a Hello.
constexpr Duration idle_time = std::chrono::seconds(120);     // Between requests.
constexpr Duration transfer_time = std::chrono::seconds(60);  // To send a request's body.

}  // namespace tandem::gateway::limits
