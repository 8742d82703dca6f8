// Every bound of the runtime. They decide what executing a log yields, so all copies must agree on them.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>

#include "base/ids.hpp"

namespace tandem::runtime::limits {

inline constexpr std::size_t kib = 1024;
inline constexpr std::size_t mib = 1024 * kib;

inline constexpr std::size_t key_bytes = 200;
inline constexpr std::size_t message_bytes = 1 * mib + 4 * kib;  // A body of 1 MiB, with room for its encoding.
inline constexpr std::size_t event_effect_bytes = 128 * mib;     // All that one event sends, emits and schedules.
inline constexpr std::size_t state_bytes = 256 * mib;
inline constexpr std::size_t table_bytes = 4 * mib;  // Of all shared tables, which every snapshot holds.
inline constexpr std::size_t timers_per_process = 1'000'000;

// The bounds of runs (execute/run.hpp). A letter or request has a share of the entry's bytes, by its size. What a run
// has no room for waits with its process, and the processes that a Tick names share as much again.
inline constexpr std::size_t send_bytes_per_entry = 2 * mib;
inline constexpr std::size_t send_bytes_per_timer_run = 4 * kib;
inline constexpr std::int64_t steps_per_event = 16;
inline constexpr std::int64_t steps_per_tick = 1024;
inline constexpr std::int64_t mail_per_tick = 32'768;  // Beside those steps, if there is time for it.
inline constexpr std::size_t timer_runs_per_tick = 1024;

// What those bounds let one entry send, so that its letters to a shard are one parcel.
inline constexpr std::size_t parcel_bytes = 8 * mib;
// An entry that needs more parcels than this for one shard borrows the numbers of the entries after it.
inline constexpr std::uint64_t send_numbers_per_entry = 16;

inline constexpr Duration timer_overtakes_mail_after = std::chrono::seconds(1);

inline constexpr Duration output_age = std::chrono::minutes(5);
inline constexpr std::uint64_t output_records = 1000;
inline constexpr std::size_t output_eras = 32;
inline constexpr std::size_t output_bytes = 256 * mib;  // Overrides the two above.
inline constexpr std::size_t backlog_answer_bytes = 256 * kib;
// An answer shares one packet with the log, and a link drops a packet of over 64 MiB whole.
inline constexpr std::size_t answer_bytes = 16 * mib;
inline constexpr std::size_t state_part_bytes = 2 * mib;
inline constexpr Duration state_part_patience = std::chrono::seconds(1);
inline constexpr std::size_t read_state_bytes = 80 * mib;  // 64 MiB of data, with room for its encoding.
// A shard logs the states that are read, up to this size and rate. Reads pass no admission, so more would crowd out
// its inputs.
inline constexpr std::size_t shown_state_bytes = 64 * kib;
inline constexpr std::size_t shown_bytes_per_second = 1 * mib;
inline constexpr std::uint32_t listed_processes = 10'000;
inline constexpr std::ptrdiff_t listed_producers = 1000;
// Once a node's answers pass this, large replies and pushed records wait for their gateways to ask again.
inline constexpr std::size_t burst_bytes = 2 * mib;
// An entry's transcript is held and copied whole. Once it is this long, the entry's further inputs are answered Busy,
// and its other events wait as mail.
inline constexpr std::size_t transcript_bytes = 32 * mib;

inline constexpr Duration key_age = std::chrono::hours(24);
// Under protocol 10. Afterwards SplitOptions::most_key_bytes is the only limit.
inline constexpr std::size_t key_bytes_of_process = 64 * mib;
inline constexpr std::size_t key_bytes_of_shard = 128 * mib;

inline constexpr std::size_t producers_per_process = 1'000'000;
inline constexpr std::size_t recent_inputs = 2048;      // A shard keeps the digests of up to twice as many.
inline constexpr std::size_t producer_names = 100'000;  // In a shard. Further producers are listed by their hashes.
inline constexpr Duration latest_reply_age = std::chrono::minutes(10);
inline constexpr Duration earlier_reply_age = std::chrono::seconds(15);  // Longer than a gateway keeps resending.
// Of one process for one producer. Each sort has its own room, so that no flood of replies pushes a refusal out.
inline constexpr std::size_t kept_reply_bytes = 8 * mib;
inline constexpr std::size_t kept_deferred_reply_bytes = 32 * mib;
inline constexpr std::size_t kept_notice_bytes = 16 * mib;
inline constexpr std::size_t large_reply_bytes = 4 * kib;

inline constexpr Duration deferred_reply_wait = std::chrono::seconds(20);  // Less than a client's patience.
inline constexpr std::size_t refusal_bytes = 4 * kib;

inline constexpr Duration shortest_period = std::chrono::milliseconds(1);
inline constexpr std::size_t log_lines = 200;
inline constexpr std::size_t log_line_bytes = 1000;

// Once a shard's disks are full, it handles so many more messages, which lets most work that has begun end.
inline constexpr std::size_t message_bytes_on_full_disks = 4 * mib;
inline constexpr std::size_t bytes_beside_a_message = 4 * kib;  // It may take a block of the journal.

inline constexpr Duration sweep_interval = std::chrono::seconds(30);
// A shard with anything to expire logs an entry for each sweep, so in a longer silence it was not serving.
inline constexpr Duration longest_served_silence = sweep_interval + std::chrono::seconds(5);

// Back pressure. A process past a `press` limit takes no inputs or timers; past a `park` limit it does not run.
inline constexpr Duration press_unconfirmed_age = std::chrono::seconds(1);
inline constexpr std::int64_t press_overdue_sends =
    32;  // So that a light sender is not stopped for the flood of others.
inline constexpr std::uint64_t press_unsettled_bytes = 16 * mib;
inline constexpr std::uint64_t park_unsettled_bytes = 128 * mib;
inline constexpr std::uint64_t press_mail_bytes = 4 * mib;
inline constexpr std::uint64_t press_all_senders_mail_bytes = 1024 * mib;  // Below this, only those that flood.
inline constexpr std::uint64_t park_senders_mail_bytes = 64 * mib;
inline constexpr std::uint64_t park_all_senders_mail_bytes = 256 * mib;
inline constexpr Duration hold_query_interval = std::chrono::seconds(5);
inline constexpr std::uint8_t pressure_hops = 4;

}  // namespace tandem::runtime::limits
