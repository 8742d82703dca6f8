// What a shard holds at a cut, as a stream of items. Each is a frame of item::Any behind its length. A backup stores
// these bytes, so their encodings are a stored format.
#pragma once

#include "protocol/requests.hpp"

namespace tandem {
namespace item {

// Opens a shard's part of a backup.
struct Head {
    std::uint32_t state_format = 0;
    WallTime served;  // The clock by which the shard's keys, replies and records expire.
    ByteView allowed_losses;
    Era era = 0;
};

// What the shard knows only by hashes of names.
struct Tables {
    ByteView endings;
    ByteView last_records;
    ByteView producer_names;
};

// Sent before the cut and taken after it. These come before their authors, in the order in which they were sent.
struct Letter {
    ByteView author;
    ByteView frame;
};

struct Key {
    ByteView process;  // Empty if the shard no longer knows the name.
    ByteView record;
};

struct Process {
    ModuleHash module{};  // Of its state, if it has one.
    ByteView record;      // As in a snapshot.

    [[nodiscard]] ByteView name() const { return wire::Reader(record).get<ByteView>(); }
};

// A scan has only these three, and Waiting.
struct State {
    ByteView process;
    ModuleHash module{};
    ByteView state;
};

// In place of State, if fields were named. The shard picks them, so that it need not keep or send the others.
struct Fields {
    ByteView process;
    ByteView json;  // Empty if the state is malformed.
};

struct Mail {
    ByteView from;
    ByteView to;
    ByteView message;
};

// It comes before its Backlog items.
struct Consumer {
    ConsumerSpec spec;
    Stamp latest = 0;
};

struct Backlog {
    ByteView consumer;
    ByteView records;  // KeptRecords, of any of the shard's processes.
};

// In a backup. Every shard has the same.
struct SharedTable {
    ByteView name;
    std::uint64_t version = 0;
    ByteView message;
};

// In a backup: the latest time that the shard's processes have seen.
struct Clock {
    WallTime now;
};

// It follows shard 0's Consumer.
struct ConsumerBirth {
    ByteView consumer;
    Stamp birth = 0;
};

// It follows each Consumer that has had an acknowledgement.
struct Acknowledged {
    ByteView consumer;
    StreamPosition through;
};

// In a backup: the process is parked on an event which had run before.
struct EventHadRun {
    ByteView process;
};

// Unless a release before 0.6.0 made it, every shard's part of a backup has one, even if it is empty.
struct Positions {
    std::vector<ProducerPosition> positions;
};

// It follows the Head. A cluster that runs an earlier protocol would drop or misread some
// of what follows.
struct LeastProtocol {
    Protocol protocol = 0;
};

// No backup has it. A restore adds it if an earlier one may have given ids up to here.
struct IdsAbove {
    std::uint64_t plain_id = 0;
};

// It follows the Clock of a shard that has logged a ClockStep, with the sum of those.
struct ClockSteps {
    Duration stepped{};
};

// It ends shard 0's part of a backup. Only the map knows it, so the command adds it.
struct Recoveries {
    std::uint16_t hash = 0;  // As the ids of consumers' records have it.
};

// In a scan, from `since::mail_while_held` on: the process has acknowledged inputs that are in no state yet.
struct Waiting {
    ByteView process;
    std::uint64_t inputs = 0;
    ByteView state;  // Its State or Fields item, which no page boundary then parts from this. Empty if it has none.
};

// In the backup of a shard that is settling, or will be on its release (runtime/cut/hold.hpp).
struct Unsettled {};

// In the backup of a shard that has logged a branch.
struct Branches {
    LoggedBranches branches;
};

using Any = std::variant<Head, Tables, Letter, Key, Process, State, Fields, Mail, Consumer, Backlog, SharedTable, Clock,
                         ConsumerBirth, Acknowledged, EventHadRun, Positions, AcknowledgedParts, CallKeyBasis,
                         LeastProtocol, IdsAbove, ClockSteps, Recoveries, Waiting, Unsettled, Branches>;

}  // namespace item

void put_item(Buffer& stream, const item::Any& item);
// Empty if it is malformed. `bytes` include the length.
std::optional<item::Any> decode_item(ByteView bytes);
// Removes and returns the first item's bytes, with its length. Empty if the stream does not yet have all of it.
ByteView take_item(ByteView& stream);

// Whether a restore gives the item to a shard that overlaps the one that it came from.
bool is_restored_on(const item::Any& item, Range of_shard);

}  // namespace tandem
