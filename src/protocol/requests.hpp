// What a gateway asks of a shard's runtime and what it hears back: the payloads of event::Request and output::Answer.
// Each payload is one frame. Any request may be sent again after a timeout, and a copy may arrive at any later time.
// So each one that changes something has a number, a key or a version, or is sent within a Fenced.
// A *message*, here and below, is a four-byte fingerprint of its type and then its positional body.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/hash.hpp"
#include "base/ids.hpp"
#include "base/wire.hpp"
#include "protocol/consumer_requests.hpp"
#include "protocol/cut_requests.hpp"
#include "protocol/eras.hpp"
#include "protocol/log_pauses.hpp"
#include "protocol/position_requests.hpp"
#include "protocol/resume_requests.hpp"
#include "protocol/revival_requests.hpp"
#include "protocol/service_requests.hpp"
#include "protocol/table_requests.hpp"
#include "protocol/waiting_requests.hpp"

namespace tandem {

// A producer's name or an idempotency key. Only the hash is logged, and it need differ only within one process.
using ProducerId = wire::Fixed64;
inline ProducerId producer_id(std::string_view name) {
    return ProducerId{hash64(name)};
}

// A subscription that is not renewed for this long may be dropped.
inline constexpr Duration subscription_lease = std::chrono::seconds(30);

// A shard that has passed a deploy's check waits for the next step for this long, not counting its outages.
inline constexpr Duration check_lease = std::chrono::seconds(15);

enum class ProcessOrder : std::uint8_t { name, busiest, most_events, most_cpu, most_memory, most_mail };

// A moment in one shard's history of fenced commands.
struct Fence {
    std::uint64_t commands = 0;  // How many it had carried out. It may leave out later ones on other subjects.
    WallTime time;
};

namespace request {

// Answered by Saved, Duplicate, Withheld, Reused, Gap, Refused, Full or Busy. Only the first three mean that the input
// has been applied and has used up its number. Frames of input_note::Any may follow it in the payload.
// It is answered by NotFound if its process is not running and does not start on the message. It may also be answered
// by Uncompared, Unvouched or Expired.
struct Input {
    ByteView process;
    ProducerId producer{};
    std::uint64_t seq = 0;  // From 1. Zero means that `producer` is the hash of an idempotency key.
    ByteView message;       // If empty, the number is used up and nothing is applied.

    // One that only asks for its refusal has neither a number nor a producer.
    [[nodiscard]] bool has_key() const { return seq == 0 && producer != ProducerId{}; }
};

// Answered by State or NotFound; by Refused if the state is too large to send; by Busy among many large answers.
struct Read {
    ByteView process;
    bool with_state = true;
};

// Answered by Subscribed, and then under the same id by Records and Reminder. It replaces the subscription, if any,
// that this gateway has under that id. The process need not exist.
struct Subscribe {
    ByteView process;
    std::optional<RecordNumber> after;  // Empty: from now.
};

// From `since::brief_pages` on. As Subscribe, but its answer has only the records that fit in `page_bytes`, if any.
struct SubscribeBriefly {
    static constexpr std::size_t page_bytes = 4096;

    ByteView process;
    std::optional<RecordNumber> after;
};

// Extends the leases of all this gateway's subscriptions on the shard. Answered by Renewed, which also shows that the
// gateway is in touch with the primary.
struct Renew {};

// Never answered. Send it too for an id in Renewed that an earlier run of the gateway left behind.
struct Unsubscribe {
    std::uint64_t subscription = 0;  // The id of the Subscribe.
};

// For every shard. Answered by Done.
struct ForgetProducer {
    ProducerId producer{};
};

// For every shard; merge the answers and keep the first `limit`. Answered by Processes.
// The last, from `since::listed_mail` on, adds those that have yet to start and have mail that may start them.
enum class Listed : std::uint8_t { shown, parked, alive };

struct List {
    ByteView prefix;  // Of the name, such as "meter/".
    Listed which = Listed::shown;
    ProcessOrder order = ProcessOrder::name;
    ByteView after;           // For paging by name: only names above this.
    std::uint32_t limit = 0;  // At most 10,000.
};

// As if the process had called exit(). A parked process loses its kept mail. Answered by Done or NotFound.
// A repeat would also end a later process of that name, so a repeat must carry the same `once`, a random number.
// It then does nothing and gets the first answer, whatever that was.
struct Kill {
    ByteView process;
    ProducerId once{};
};

// Lets a parked process go on. Answered by Done, NotFound, or Refused if it is not parked. `once` is as in Kill.
struct Resume {
    ByteView process;
    bool skip = false;  // Drop the event that failed, where the default runs it again.
    ProducerId once{};
};

// As Resume, but the event that failed has all its effects even if it has run before.
struct RunAgain {
    ByteView process;
    ProducerId once{};
};

// Holds the tag of a request that no gateway sends any more.
struct Unused {};

// A deploy's first step, for every shard: can the module take over all that the shard holds? From protocol 9 on,
// a shard that says yes keeps it so for a while (runtime/deploy/coming.hpp).
// Answered by Modules, Refused or Unfinished; by Busy while messages from before the last deploy are on their way.
struct Check {
    ModuleHash module{};
    std::vector<std::string> drops;  // What may be lost: fields, such as "Meter.total", and whole messages.
};

// A deploy's second step, for every shard, once the map says that it will happen. Answered by Modules or Refused.
struct Prepare {
    ModuleHash module{};
    // Of a map that showed the deploy. A shard that has seen a later deploy, of another module, refuses this one.
    std::uint64_t version = 0;
    std::vector<std::string> drops;
};

// A deploy's last step, for every shard, once all are prepared. The shard runs the module from the first copy on.
// Answered by Unfinished until it has converted every state, and then by Modules; by Refused if it is not prepared.
struct Switch {
    ModuleHash module{};
    std::uint64_t version = 0;  // As in Prepare.
};

// Answered by Modules.
struct WhichModules {};

// Reads a state of any readable size. At offset zero it is answered like Read, or by the first StatePart. Later parts
// are asked for with that one's checksum, and answered by StatePart, or by NotFound if the reader must start again.
struct ReadPart {
    ByteView process;
    std::uint64_t offset = 0;
    wire::Fixed64 checksum{};
};

// Never answered. The client has the replies to its inputs through that number. It leaves an owned producer alone.
struct ReleaseReplies {
    ByteView process;
    ProducerId producer{};
    std::uint64_t through = 0;
};

// The same, for a producer that has this owner. From `since::owned_producers` on.
struct ReleaseOwnReplies {
    ReleaseReplies release;
    OwnerId owner{};
};

// Answered by Numbers. With a prefix it is for every shard.
struct FindNumbers {
    ByteView process;
    bool is_prefix = false;
    ProducerId producer{};
    ByteView after;  // For paging: only names above this.
};

// For every shard. Answered by Producers.
struct ListProducers {};

// The same, but answered Unfinished until the shard has read its processes at rest.
struct ListProducersInSlices {
    std::uint64_t id = 0;  // The same in each repeat, and new to the gateway.
};

// Answered by Saved, with what a repeat of that input would get, or by Withheld.
struct FindReply {
    ByteView process;
    ProducerId producer{};  // For a key, the low half of its KeyId.
    std::uint64_t seq = 0;
};

// Answered by Log, or by NotFound if the process is not running and has left no lines.
struct ReadLog {
    ByteView process;
};

// For every shard. Answered by Erased, or by Done if the shard cannot have held anything of the process; by Busy during
// a split; by Reused if `once` is that of an erasure from before 0.6.1. `once` is as in Kill.
struct Erase {
    ByteView name;
    ProducerId once{};
};

// It is answered as the command is, or else by a new Fence with nothing done: if it
// has none, if its fence is old, or if a different command on its subject has come since.
struct Fenced {
    std::optional<Fence> fence;
    wire::Fixed64 subject{};  // A hash of the name of what it changes.
    ByteView command;         // A frame of this family.
};

// From `since::named_callers` on. Gives this caller to the inputs in the process's mail that have none, as those of
// 0.5.1 have. Answered by Done. A guarded resume is refused while the module would read a caller that is missing.
struct NameCaller {
    ByteView process;
    ByteView caller;
};

// A Kill, a Cancel, a Resume or an Erase, with conditions. It is answered as that command is.
struct Guarded {
    ByteView process;
    // Its `once` is not its client's. It gets MayBeRepeat if it would act, and a bare one of its kind lately has.
    bool is_bare = false;
    std::optional<WallTime> parked_by;  // It gets NotFound if the process has parked later than this.
    ByteView command;                   // A frame of this family.
};

// From protocol 9 on. As the Check, but the shard holds nothing back for it. Once it has passed, a later one of
// either kind tries only the processes that have changed since.
struct DryCheck {
    Check check;
};

// From protocol 9 on. Renews or ends the lease of the Checks of that module which this gateway has sent so far.
// A renewal is answered by Done, or by NotFound if the lease has run out. An end is never answered.
struct KeepCheck {
    ModuleHash module{};
    bool is_kept = true;
};

// From protocol 10 on. As the Prepare, but a shard whose check has lapsed first checks again, and may answer
// Unfinished. If that fails, it answers this and every repeat by Modules that lack the module, so no shard can ever
// switch.
struct PrepareIfFit {
    Prepare prepare;
    std::uint64_t began = 0;  // As in the map, so the same for every gateway.
};

// From protocol 9 on, and never answered. A copy's lane sends it when a snapshot has met a state that cannot be loaded.
struct TryLoading {
    LogIndex since{};  // It does nothing if the states have been tried after this entry.
};

using Any = std::variant<
    Input, Read, Subscribe, Renew, Unsubscribe, ForgetProducer, List, Kill, Resume, Unused, Switch, WhichModules,
    ReadPart, ReleaseReplies, FindNumbers, ListProducers, Check, Prepare, OpenCut, AdvanceCut, ReadCut, Restore,
    RestorePart, PutConsumer, ReadBacklog, Acknowledge, DeleteConsumer, ListConsumers, FindReply, ReadLog, ReadTable,
    SetTable, Erase, Fenced, NextTable, AdoptTable, FollowBacklog, Revive, ListTables, KeepTables, RepeatErasures,
    ListBranches, Guarded, RunAgain, DryCheck, KeepCheck, TryLoading, TakeCalls, AnswerCall, ListCalls, RaisePosition,
    ReadPosition, FollowPart, AcknowledgePart, KeyResumeAll, SetTableOnce, ListProducersInSlices, PrepareIfFit,
    RepeatEarlierErasures, ReadRemains, RaiseOwnPosition, FindLogEnd, EraseInRestore, Cancel, ListWaiting,
    FinishCommandOfAll, ReleaseOwnReplies, NameCaller, SubscribeBriefly, OpenQuery, ListRefusalQueues, RaiseStamps>;

template <class... Requests>
bool is_any_of(ByteView request) {
    const std::uint64_t tag = wire::Reader(request).varint();
    return ((tag == wire::tag_of<Any, Requests>) || ...);
}

// Whether a cluster that is held answers it by Held.
inline bool awaits_release(ByteView request) {
    wire::Reader reader(request);
    if (reader.varint() == wire::tag_of<Any, Fenced>)
        return is_any_of<Guarded, RaisePosition, RaiseOwnPosition>(reader.get<Fenced>().command);
    return is_any_of<Input, Erase, Kill, Resume, RunAgain, SetTable, SetTableOnce, Guarded, TakeCalls, AnswerCall,
                     RaisePosition, Cancel>(request);
}

// Empty unless the request is about one process, and so for whichever shard owns that.
template <class Request>
std::optional<ByteView> process_in(const Request& request) {
    if constexpr (requires { request.is_prefix; }) {
        if (request.is_prefix) return std::nullopt;
    }
    if constexpr (requires { request.process; }) return request.process;
    return std::nullopt;
}

}  // namespace request

// Why a process has stopped, and on what.
struct Parking {
    std::string reason;
    std::string sender;   // Empty for a client's input.
    std::string message;  // The event that failed. Left empty in a list.
    std::string message_type;
    WallTime since;
    std::uint64_t kept = 0;  // Events waiting, the failed one included.
};

struct ProcessSummary {
    std::string name;
    std::uint64_t events = 0;  // Handled since it started.
    std::uint64_t events_per_second = 0;
    RecordNumber records = 0;  // The number of its latest record.
    std::uint64_t timers = 0;
    bool pressed = false;  // Its inputs are being answered Busy.
    std::optional<Parking> parked;
    Duration cpu_per_second{};
    std::uint64_t memory_bytes = 0;  // Its saved state, as last measured, and its mail.
    std::uint64_t mail = 0;          // Events that wait for it.
};

struct ProducerSummary {
    ProducerId id{};
    std::string name;  // Empty if it is not known.
    std::uint64_t processes = 0;
    std::uint64_t bytes = 0;  // Of memory in one copy, for its numbers and kept replies.
};

struct LogLine {
    std::uint64_t number = 0;
    WallTime time;
    std::string text;
};

namespace answer {

struct Saved {
    ByteView reply;  // A message, a sealed Notice, or empty.
};

struct Duplicate {
    ByteView reply;  // Empty once it is no longer kept.
};

struct Gap {
    std::uint64_t expected = 0;
};

struct Refused {
    ByteView detail;
};

// Back pressure on this process: send the input again a little later.
struct Busy {};

struct NotFound {};

struct Done {};

struct State {
    ProcessSummary process;
    ModuleHash module{};  // Whose schema of the process's type describes `state`.
    ByteView state;       // A positional body with no fingerprint; empty unless asked for.
};

// `records` follow `after`. If `after` is above the one asked for, those between are no longer kept: a gap. If it
// is below, the output ends there: a reset.
struct Subscribed {
    RecordNumber after = 0;
    ByteView records;  // Messages, each encoded as a wire ByteView. They may be of any module the shard has run.
    // The backlog did not fit in one answer, so no subscription was made: subscribe again after these records.
    bool more = false;
    std::vector<EraStart> eras;  // The output's latest, oldest first.
};

// Answers can be lost or repeated in a failover. Drop the records already seen, and subscribe again after a hole.
struct Records {
    RecordNumber first = 0;
    ByteView records;  // As in Subscribed.
    Era began = 0;     // The era that `first` begins, if any.
};

// From a new primary, or in place of a burst of records. A gateway that has not seen `latest` subscribes again.
struct Reminder {
    RecordNumber latest = 0;
};

// Every subscription that the gateway has on the shard. Subscribe again for one that is missing or behind.
struct Renewed {
    struct Subscription {
        std::uint64_t id = 0;
        RecordNumber latest = 0;
    };
    std::vector<Subscription> subscriptions;
};

struct Processes {
    std::uint64_t matching = 0;  // Before `after` and `limit` were applied.
    std::vector<ProcessSummary> processes;
};

struct Modules {
    ModuleHash current{};
    std::optional<ModuleHash> prepared;
    std::vector<ModuleHash> known;  // Every module that the shard has run or prepared.
};

struct StatePart {
    State part;  // Only the first has the summary and the module.
    std::uint64_t total = 0;
    wire::Fixed64 checksum{};  // Of the whole.
};

// A different input, or command, has that number or key.
struct Reused {
    std::uint64_t next = 0;  // The producer's next number. Zero for a key.
};

// The input has been applied, but its reply must wait for other large answers. Send it again to get the reply.
struct Withheld {};

// From `since::mailboxes` on: the input waits in its process's mail. Its true answer follows unasked, unless that is
// lost.
struct Queued {};

// As Busy, but for longer than a gateway should wait.
struct Full {
    ByteView detail;
};

struct Numbers {
    struct Next {
        std::string process;
        std::uint64_t next = 0;
    };
    std::vector<Next> numbers;  // By name. Only for processes that know the producer.
    bool more = false;
};

struct Producers {
    std::vector<ProducerSummary> producers;  // The largest.
    bool more = false;
};

struct Log {
    std::vector<LogLine> lines;
};

struct Erased {
    Position through;  // The shard's state after this entry has nothing of the process.
    bool was_running = false;
};

// From protocol 10 on, for a repeat under an erasure's key. The process may have begun again since `mark`.
struct ErasedEarlier {
    Erased erased;
    ErasureMark mark;
};

// Nothing was done. See request::Guarded.
struct MayBeRepeat {};

// As Duplicate, but the shard no longer has what would show that this is the input which used the number.
struct Uncompared {
    ByteView reply;
    std::uint64_t next = 0;  // The producer's next number.
};

// From `since::vouched_repeats` on, in place of Uncompared if the input has that note. It acknowledges nothing.
struct Unvouched {
    std::uint64_t next = 0;
};

// The producer has expired (expiring_producer.hpp), so no further input of it will ever be applied.
struct Expired {
    WallTime now;
    bool is_forgotten = false;  // Its numbers may be gone, so an earlier copy of the input may have been applied.
};

// From protocol 9 on, it comes first in the payload of an answer that has messages, if the shard runs a deployed
// module with enums. A gateway whose map is behind could not tell otherwise how to number their enumerators.
struct Switched {
    ModuleHash module{};
    std::uint64_t version = 0;  // As in request::Prepare.
};

// Only before `since::guarded_erasures`, for gateways of 0.6.1. It comes first in the payload if the request has put
// something of an erased process back into that shard's log. The latest also comes before each answer to WhichModules.
struct NeedsPurge {
    ShardId shard = 0;
    Position through;
};

// From protocol 9 on. The shard has done a part of a long job, and does the next part when it gets the request again.
struct Unfinished {};

using Any =
    std::variant<Saved, Duplicate, Gap, Refused, Busy, NotFound, Done, State, Subscribed, Records, Reminder, Renewed,
                 Processes, Modules, StatePart, Reused, Withheld, Full, Numbers, Producers, Cut, CutPage, Restoring,
                 Held, Backlog, Backlogs, Log, Table, Erased, Fence, NamedTable, Followed, TableList, Pauses,
                 MayBeRepeat, Uncompared, Expired, Switched, Unfinished, CallsTaken, CallsWait, CallTotals,
                 ProducersPosition, ResumeTally, FollowedWithNotes, NeedsPurge, Remains, ErasedEarlier, Unvouched,
                 Settling, ErasedInRestore, Waiting, Branches, FollowedOnBranch, Queued>;

}  // namespace answer
}  // namespace tandem
