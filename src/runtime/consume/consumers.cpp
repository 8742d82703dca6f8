#include "runtime/consume/consumers.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/rare.hpp"
#include "runtime/consume/branches.hpp"
#include "runtime/consume/parts.hpp"
#include "runtime/consume/prompts.hpp"
#include "runtime/consume/refusal_queues.hpp"
#include "runtime/consume/sifting.hpp"
#include "runtime/flow/pressure.hpp"
#include "runtime/limits.hpp"

namespace tandem::runtime {
namespace {

constexpr std::size_t most_consumers = 100;  // Of each kind, since every record is matched against each.
constexpr std::uint64_t default_quota_bytes = 1024 * limits::mib;
constexpr std::uint64_t transient_backlog_bytes = 16 * limits::mib;
constexpr std::size_t most_streams =
    1000;  // Of one consumer, for which records are kept. Closed ones count for a lease.
constexpr Duration sifting_interval = std::chrono::milliseconds(50);  // However many parts are read.

void catch_up(Consumer& consumer, WallTime now) {
    consumer.latest = std::max(consumer.latest, stamp_at(consumer, now));
}

// Zero while there is room, one at the quota, and more at its multiples.
std::uint64_t fullness(const Turn& turn, const Consumer& consumer) {
    if (consumer.spec.is_transient) return 0;
    const std::uint64_t share = share_of(consumer.spec, turn.layout(), turn.shard.id);
    const std::uint64_t bytes = consumer.backlog.bytes();
    return bytes < share ? 0 : bytes / room_for_backlog(turn.shard, consumer, share);
}

// Lets go of the acknowledged records that no open stream lacks. Those that fill the quota go even if one does.
void drop_acknowledged(Turn& turn, Consumer& consumer) {
    ConsumerLife& life = consumer.life;
    std::erase_if(life.streams,
                  [&](const auto& each) { return turn.shard.served() - each.last_read > subscription_lease; });
    StreamPosition through = life.acknowledged;
    for (const ConsumerLife::Stream& stream : life.streams) through = std::min(through, stream.delivered);
    consumer.backlog.drop_through(block_site(turn), through);
    if (through == life.acknowledged || fullness(turn, consumer) == 0) return;
    for (ConsumerLife::Stream& stream : life.streams) stream.delivered = std::max(stream.delivered, life.acknowledged);
    consumer.backlog.drop_through(block_site(turn), life.acknowledged);
}

const AcknowledgedParts* find_parts(const ShardState& shard, const Consumer& consumer) {
    const std::vector<AcknowledgedParts>& all = shard.acknowledged_parts;
    const auto found = std::ranges::find(all, consumer.spec.name, &AcknowledgedParts::consumer);
    return found == all.end() ? nullptr : &*found;
}

StreamPosition furthest_acknowledged(const ShardState& shard, const Consumer& consumer, Range part) {
    const AcknowledgedParts* const parts = find_parts(shard, consumer);
    return parts == nullptr ? StreamPosition{} : furthest_acknowledged_in(*parts, part);
}

// `part` is empty for a question that asks for no records.
void answer_stream(Turn& turn, Subscriber client, const Consumer& consumer, const request::ReadBacklog& read,
                   std::optional<Range> part, const answer::Followed& followed) {
    const StreamPosition furthest = part ? furthest_acknowledged(turn.shard, consumer, *part) : StreamPosition{};
    const answer::FollowedWithNotes noted{followed, furthest > followed.from ? furthest : StreamPosition{},
                                          turn.shard.restored_recoveries, turn.shard.shared_past};
    if (const BranchId branch = present_branch(turn.shard); branch != BranchId{}) {
        return turn.answer(
            client, answer::FollowedOnBranch{noted, branch, read.latest == 0 ? turn.shard.branches : LoggedBranches()});
    }
    const bool has_notes =
        noted.furthest != StreamPosition{} || noted.restored_recoveries || noted.shared_past != SharedPast{};
    has_notes ? turn.answer(client, noted) : turn.answer(client, followed);
}

// It goes by the records, since a part that has none never acknowledges anything.
void drop_what_parts_have_acknowledged(Turn& turn, Consumer& consumer) {
    const AcknowledgedParts* const parts = find_parts(turn.shard, consumer);
    if (parts == nullptr) return;
    StreamPosition through;
    // Every shard gets each part's acknowledgements, and most of them free not even its first record.
    std::size_t page_bytes = 1;
    for (bool goes_on = true; goes_on; page_bytes = 16 * limits::kib) {
        Buffer page;
        goes_on = consumer.backlog.read(through, page_bytes, page).has_value();
        for (wire::Reader in(page.view()); !in.done();) {
            const StreamPosition next = in.get<KeptRecord>().position();
            if (next > std::max(consumer.life.acknowledged, acknowledged_in(*parts, {next.point, next.point + 1ULL}))) {
                goes_on = false;
                break;
            }
            through = next;
        }
    }
    // As for any acknowledgement, the streams of the whole keep their records while there is room.
    const bool is_full = fullness(turn, consumer) != 0;
    for (ConsumerLife::Stream& stream : consumer.life.streams) {
        if (is_full) stream.delivered = std::max(stream.delivered, through);
        through = std::min(through, stream.delivered);
    }
    consumer.backlog.drop_through(block_site(turn), through);
}

// Returns the position up to which the stream can be given no records.
StreamPosition note_stream(Turn& turn, Consumer& consumer, Subscriber reader, StreamPosition delivered) {
    auto& streams = consumer.life.streams;
    auto stream = std::ranges::find(streams, reader, &ConsumerLife::Stream::reader);
    if (stream == streams.end()) {
        if (streams.size() >= most_streams) {
            streams.erase(std::ranges::min_element(streams, {}, &ConsumerLife::Stream::last_read));
        }
        // One that was open, and whose lease ran out, may also have lost what the parts have acknowledged.
        const StreamPosition lost =
            delivered == StreamPosition{} ? StreamPosition{} : furthest_acknowledged(turn.shard, consumer, all_points);
        stream = streams.insert(streams.end(), {reader, std::max(consumer.life.acknowledged, lost)});
    }
    stream->last_read = turn.shard.served();
    return stream->delivered = std::max(stream->delivered, delivered);
}

void note_read(Turn& turn, Consumer& consumer, const request::ReadBacklog& read) {
    consumer.latest = std::max(consumer.latest, read.latest);
    catch_up(consumer, turn.shard.now);
    consumer.last_read = turn.shard.served();
    turn.shard.read_through = std::max(turn.shard.read_through, consumer.latest % stamps_per_restore);
    if (consumer.spec.is_transient) consumer.backlog.drop_through(block_site(turn), read.delivered);
}

bool wants(const ShardState& shard, const ConsumerSpec& spec, const Process& process, ByteView message) {
    if (!process.name().starts_with(spec.prefix)) return false;
    if (spec.types.empty()) return true;
    const Program& program = process.instance ? *process.instance.type().program : *shard.program;
    const schema::Message* const type = program.schema().find_message(schema::fingerprint_in(message));
    return type != nullptr && std::ranges::binary_search(spec.types, type->name);
}

std::string hold_of(const Consumer& consumer) {
    return std::string(consumer_hold) + consumer.spec.name;
}

void let_go_if_there_is_room(Turn& turn, Consumer& consumer) {
    turn.killed = true;  // The census has changed.
    if (fullness(turn, consumer) != 0) return;
    if (consumer.backlog.bytes() < share_of(consumer.spec, turn.layout(), turn.shard.id))
        forget_prompts(turn.shard, consumer);
    if (!consumer.held.empty()) let_go(turn, consumer);
}

void let_go_of_part(Turn& turn, Consumer& consumer, Range part) {
    const std::string hold = hold_of(consumer);
    for (const std::string& name : std::exchange(consumer.held, {})) {
        if (!part.contains(point_of(name))) {
            consumer.held.insert(name);
        } else if (turn.shard_of(name) == turn.shard.id) {
            on_pressure(turn, {name, hold, Signal{}});
        }
    }
}

void sift_if_full(Turn& turn, Consumer& consumer) {
    if (fullness(turn, consumer) == 0) return;
    if (const AcknowledgedParts* const parts = find_parts(turn.shard, consumer)) {
        drop_acknowledged(turn, consumer);  // For the streams whose leases have run out.
        sift_backlog(block_site(turn), consumer, *parts);
        let_go_if_there_is_room(turn, consumer);
    }
}

// A stream says that it has delivered nothing until it is open, and now and then until it has had a record.
void prompt_if_stuck(Turn& turn, Consumer& consumer, Range part, const request::ReadBacklog& read) {
    if (read.delivered != StreamPosition{} || fullness(turn, consumer) == 0 ||
        !part.overlaps(turn.layout().range_of(turn.shard.id)))
        return;
    const AcknowledgedParts* const parts = find_parts(turn.shard, consumer);
    if (read.after <= consumer.life.acknowledged || (parts != nullptr && read.after <= acknowledged_in(*parts, part)))
        return;
    if (prompt_if_past_backlog(turn.shard, consumer, part, read.after)) let_go_of_part(turn, consumer, part);
    if (const Range own = turn.layout().range_of(turn.shard.id); part.from <= own.from && own.to <= part.to) return;
    make_room_beside(turn.shard, consumer, part, share_of(consumer.spec, turn.layout(), turn.shard.id));
    let_go_if_there_is_room(turn, consumer);
}

void drop_consumers_if(ShardState& shard, const auto& is_dropped) {
    std::erase_if(shard.consumers->by_name, [&](const auto& named) { return is_dropped(named.second); });
    if (shard.consumers->by_name.empty()) shard.consumers.reset();
}

// Returns null once it has answered.
Consumer* find_reached(Turn& turn, Subscriber client, const auto& request) {
    Consumer* const consumer = find_consumer(turn.shard, request.consumer);
    if (consumer != nullptr && consumer->spec.prefix.starts_with(request.reach)) return consumer;
    turn.answer(client, answer::NotFound{});
    return nullptr;
}

// A copy that has restarted knows of few commits. But a stream has delivered nothing before it was committed.
Stamp surely_committed(const ShardState& shard, WallTime first_in_doubt) {
    const Stamp doubted = static_cast<Stamp>(first_in_doubt.time_since_epoch().count()) % stamps_per_restore;
    Stamp through = doubted == 0 ? 0 : doubted - 1;
    if (!shard.consumers) return through;
    for (const auto& [name, consumer] : shard.consumers->by_name) {
        for (const ConsumerLife::Stream& stream : consumer.life.streams)
            through = std::max(through, stream.delivered.stamp % stamps_per_restore);
    }
    return through;
}

}  // namespace

Stamp stamp_at(const Consumer& consumer, WallTime now) {
    return stamp_like(consumer.latest, now);
}

std::uint64_t share_of(const ConsumerSpec& spec, const Layout& layout, ShardId shard) {
    const double share = static_cast<double>(layout.range_of(shard).width()) / static_cast<double>(all_points.width());
    return 1 + static_cast<std::uint64_t>(share * static_cast<double>(spec.quota_bytes));
}

void let_go(Turn& turn, Consumer& consumer) {
    let_go_of_part(turn, consumer, all_points);
}

void hold_for_room(Consumer& consumer, Process& process, std::uint64_t quotas) {
    consumer.held.emplace(process.name());
    const Signal signal{.hops = 1, .halt = quotas > 1 ? Signal::Halt::all : Signal::Halt::nobody};
    ensure(process.ties).holds.set(hold_of(consumer), signal);
}

bool has_readers(const ShardState& shard) {
    return shard.consumers &&
           !std::ranges::all_of(shard.consumers->by_name, [](const auto& named) { return named.second.is_hidden(); });
}

Consumer* find_consumer(ShardState& shard, std::string_view name) {
    if (!shard.consumers) return nullptr;
    const auto found = shard.consumers->by_name.find(name);
    return found == shard.consumers->by_name.end() ? nullptr : &found->second;
}

BlockSite block_site(const Turn& turn) {
    return {turn.workspace.spill, turn.shard.position.index};
}

bool keep_for_consumers(Turn& turn, Process& process, RecordNumber number, ByteView message) {
    ShardState& shard = turn.shard;
    bool is_held = false;
    bool has_laggard = false;
    const auto lags = [](const Consumer& consumer) {
        return consumer.spec.is_transient && consumer.backlog.bytes() > transient_backlog_bytes;
    };
    for (auto& [name, consumer] : shard.consumers->by_name) {
        if (name.starts_with(refusal_queue_name)) break;  // There may be thousands, and they come last.
        if (!wants(shard, consumer.spec, process, message)) continue;
        consumer.latest = std::max(consumer.latest + 1, stamp_at(consumer, shard.now));
        consumer.backlog.append(block_site(turn),
                                {wire::Fixed64{consumer.latest}, process.name(), number, message, shard.id_offset});
        note_record_for_prompts(shard, consumer, process.name());
        has_laggard |= lags(consumer);
        if (!consumer.life.streams.empty() && fullness(turn, consumer) != 0) drop_acknowledged(turn, consumer);
        if (const std::uint64_t quotas = fullness(turn, consumer); quotas != 0) {
            TANDEM_RARE("a full backlog holds a process");
            hold_for_room(consumer, process, quotas);
            is_held = true;
        }
    }
    if (has_laggard) drop_consumers_if(shard, lags);
    return is_held;
}

bool has_full_backlog_for(const Turn& turn, std::string_view process) {
    const auto& by_name = turn.shard.consumers->by_name;
    return std::any_of(by_name.begin(), by_name.lower_bound(refusal_queue_name), [&](const auto& named) {
        return process.starts_with(named.second.spec.prefix) && fullness(turn, named.second) != 0 &&
               !is_record_awaited(turn.shard, named.second, process);
    });
}

void keep_only_records_of(Turn& turn, const ProcessFilter& is_kept) {
    if (!turn.shard.consumers) return;
    for (auto& [name, consumer] : turn.shard.consumers->by_name) {
        consumer.backlog = consumer.backlog.part(block_site(turn), is_kept);
        drop_acknowledged(turn, consumer);
        let_go_if_there_is_room(turn, consumer);
    }
}

std::unique_ptr<Consumers> consumers_with_records_of(Turn& turn, const ProcessFilter& is_kept) {
    std::unique_ptr<Consumers> copy = share_consumers(turn.shard);
    if (!copy) return nullptr;
    for (auto& [name, consumer] : copy->by_name) consumer.backlog = consumer.backlog.part(block_site(turn), is_kept);
    return copy;
}

std::unique_ptr<Consumers> share_consumers(const ShardState& shard) {
    if (!shard.consumers) return nullptr;
    auto copy = std::make_unique<Consumers>();
    for (const auto& [name, consumer] : shard.consumers->by_name) {
        copy->by_name.emplace(name, Consumer{consumer.spec, consumer.latest, consumer.restored_from, consumer.last_read,
                                             consumer.held, consumer.backlog.share(), consumer.life});
    }
    return copy;
}

void serve_consumer(Turn& turn, Subscriber client, const request::PutConsumer& put) {
    ShardState& shard = turn.shard;
    const ConsumerSpec& spec = put.spec;
    if (spec.name.starts_with(refusal_queue_name)) return serve_refusal_queue(turn, client, put);
    Consumer* consumer = find_consumer(shard, spec.name);
    if (consumer == nullptr) {
        auto& by_name = ensure(shard.consumers).by_name;
        const auto is_alike = [&](const auto& named) {
            return named.second.spec.is_transient == spec.is_transient && !named.second.is_hidden();
        };
        if (std::cmp_greater_equal(std::ranges::count_if(by_name, is_alike), most_consumers)) {
            return turn.answer(client, answer::Refused{fmt::format("a cluster may have {} {}", most_consumers,
                                                                   spec.is_transient ? "such streams" : "consumers")});
        }
        consumer = &by_name[spec.name];
        consumer->spec = spec;
        consumer->spec.quota_bytes = default_quota_bytes;
        // Its records follow those of any earlier consumer of this name, in the cluster that was backed up too.
        consumer->latest = restores_behind(shard.era) * stamps_per_restore;
        consumer->life.birth = stamp_at(*consumer, shard.now);
    } else if (consumer->spec.prefix != spec.prefix || consumer->spec.types != spec.types) {
        return turn.answer(client, answer::Refused{"a consumer of that name has another prefix or other types"});
    }
    if (spec.quota_bytes != 0) consumer->spec.quota_bytes = spec.quota_bytes;
    consumer->last_read = shard.served();
    shard.has_expiring |= spec.is_transient;
    drop_acknowledged(turn, *consumer);
    let_go_if_there_is_room(turn, *consumer);
    turn.answer(client, answer::Done{});
}

void serve_consumer(Turn& turn, Subscriber client, const request::ReadBacklog& read) {
    Consumer* const consumer = find_reached(turn, client, read);
    if (consumer == nullptr) return;
    keep_moved_tail_beyond(turn, *consumer, read.latest);  // Only the revival of a shard names one here.
    note_read(turn, *consumer, read);
    if (turn.outputs == nullptr) return;
    if (turn.outputs->size() > limits::answer_bytes) return turn.answer(client, answer::Busy{});
    Buffer page;
    const std::optional<StreamPosition> stop =
        consumer->backlog.read(std::max(read.after, consumer->life.acknowledged), read.page_bytes, page);
    turn.answer(client, answer::Backlog{page.view(), stop, consumer->latest, consumer->restored_from});
}

void serve_consumer(Turn& turn, Subscriber client, const request::FollowBacklog& follow) {
    const request::ReadBacklog& read = follow.read;
    Consumer* const consumer = find_reached(turn, client, read);
    if (consumer == nullptr) return;
    note_read(turn, *consumer, read);
    answer::Followed followed{.page = {.latest = consumer->latest, .restored_from = consumer->restored_from},
                              .birth = consumer->life.birth,
                              .restored_birth = consumer->life.restored_birth};
    if (!follow.stream) return answer_stream(turn, client, *consumer, read, std::nullopt, followed);
    followed.from = note_stream(turn, *consumer, {client.gateway, *follow.stream}, read.delivered);
    drop_acknowledged(turn, *consumer);
    prompt_if_stuck(turn, *consumer, all_points, read);
    if (turn.outputs == nullptr) return;
    if (turn.outputs->size() > limits::answer_bytes) return turn.answer(client, answer::Busy{});
    Buffer page;
    followed.page.stop = consumer->backlog.read(std::max(read.after, followed.from), read.page_bytes, page);
    followed.page.records = page.view();
    answer_stream(turn, client, *consumer, read, all_points, followed);
}

void serve_consumer(Turn& turn, Subscriber client, const request::Acknowledge& acknowledge) {
    Consumer* const consumer = find_reached(turn, client, acknowledge);
    if (consumer == nullptr) return;
    catch_up(*consumer, turn.shard.now);
    if (acknowledge.through.stamp > consumer->latest) {
        return turn.answer(client, answer::Refused{"that id is not part of this cluster's history"});
    }
    consumer->life.acknowledged = std::max(consumer->life.acknowledged, acknowledge.through);
    drop_acknowledged(turn, *consumer);
    drop_what_parts_have_acknowledged(turn, *consumer);
    sift_if_full(turn, *consumer);
    let_go_if_there_is_room(turn, *consumer);
    turn.answer(client, answer::Done{});
}

void serve_consumer(Turn& turn, Subscriber client, const request::DeleteConsumer& deletion) {
    Consumer* const consumer = find_reached(turn, client, deletion);
    if (consumer == nullptr) return;
    consumer->backlog = Backlog();
    std::erase_if(turn.shard.acknowledged_parts,
                  [&](const AcknowledgedParts& parts) { return parts.consumer == deletion.consumer; });
    let_go_if_there_is_room(turn, *consumer);
    drop_consumers_if(turn.shard, [&](const Consumer& each) { return &each == consumer; });
    turn.answer(client, answer::Done{});
}

void note_parting(ShardState& shard, const event::Parted& parted) {
    if (shard.shared_past.former_origin == parted.former_origin) return;
    shard.shared_past = {parted.former_origin, shard.read_through};
    // A primary that is cut off logs questions too, behind records that the former cluster never had.
    if (parted.first_in_doubt)
        shard.shared_past.through = std::min(shard.read_through, surely_committed(shard, *parted.first_in_doubt));
    if (!shard.consumers) return;
    for (auto& [name, consumer] : shard.consumers->by_name) catch_up(consumer, WallTime(Duration(shard.read_through)));
}

AcknowledgedParts& acknowledged_parts_of(ShardState& shard, std::string_view consumer) {
    std::vector<AcknowledgedParts>& all = shard.acknowledged_parts;
    const auto found = std::ranges::find(all, consumer, &AcknowledgedParts::consumer);
    return found != all.end() ? *found : all.emplace_back(std::string(consumer));
}

void serve_consumer(Turn& turn, Subscriber client, const request::FollowPart& follow) {
    Consumer* const consumer = find_reached(turn, client, follow.read);
    if (consumer == nullptr) return;
    // Acknowledgements end once the backlog is full, but reads go on.
    if (consumer->last_read.time_since_epoch() / sifting_interval !=
        turn.shard.served().time_since_epoch() / sifting_interval)
        sift_if_full(turn, *consumer);
    note_read(turn, *consumer, follow.read);
    prompt_if_stuck(turn, *consumer, follow.part, follow.read);
    if (turn.outputs == nullptr) return;
    if (turn.outputs->size() > limits::answer_bytes) return turn.answer(client, answer::Busy{});
    answer::Followed followed{.page = {.latest = consumer->latest, .restored_from = consumer->restored_from},
                              .from = consumer->life.acknowledged,
                              .birth = consumer->life.birth,
                              .restored_birth = consumer->life.restored_birth};
    if (const AcknowledgedParts* const parts = find_parts(turn.shard, *consumer))
        followed.from = std::max(followed.from, acknowledged_in(*parts, follow.part));
    Buffer page;
    if (follow.part.overlaps(turn.layout().range_of(turn.shard.id)))
        followed.page.stop =
            consumer->backlog.read(std::max(follow.read.after, followed.from), follow.read.page_bytes, page);
    Buffer of_part;
    for_each_kept(page.view(), [&](const KeptRecord& record, ByteView bytes) {
        if (follow.part.contains(point_of(record.process))) of_part.append(bytes);
    });
    followed.page.records = of_part.view();
    answer_stream(turn, client, *consumer, follow.read, follow.part, followed);
}

void serve_consumer(Turn& turn, Subscriber client, const request::AcknowledgePart& of_part) {
    request::Acknowledge whole = of_part.acknowledge;
    Consumer* const consumer = find_reached(turn, client, whole);
    if (consumer == nullptr) return;
    catch_up(*consumer, turn.shard.now);
    if (whole.through.stamp <= consumer->latest) {  // Otherwise the next step refuses it.
        AcknowledgedParts& parts = acknowledged_parts_of(turn.shard, whole.consumer);
        acknowledge_part(parts, of_part.part, whole.through);
        whole.through = acknowledged_in(parts, all_points);
    }
    serve_consumer(turn, client, whole);
}

std::vector<BacklogSummary> summarize_backlogs(const ShardState& shard, const Workspace& workspace) {
    std::vector<BacklogSummary> summaries;
    if (!shard.consumers) return summaries;
    for (const auto& [name, consumer] : shard.consumers->by_name) {
        if (consumer.spec.is_transient || consumer.is_hidden()) continue;
        const Backlog::Measure backlog = consumer.backlog.measure_after(consumer.life.acknowledged);
        BacklogSummary& summary =
            summaries.emplace_back(consumer.spec, backlog.records, backlog.bytes,
                                   share_of(consumer.spec, layout_of(shard, workspace), shard.id));
        if (summary.records != 0) summary.oldest = WallTime(Duration(backlog.oldest % stamps_per_restore));
    }
    return summaries;
}

void excuse_readers(ShardState& shard, Duration silence) {
    // An idle shard is as silent between its ticks, so a reader is excused only if it read just before.
    constexpr Duration lately = std::chrono::seconds(5);
    if (silence <= lately) return;
    const auto excuse = [&](WallTime& last_read) {
        if (shard.served() - last_read < lately) last_read += silence - lately;
    };
    for (auto& [name, consumer] : shard.consumers->by_name) {
        excuse(consumer.last_read);
        for (ConsumerLife::Stream& stream : consumer.life.streams) excuse(stream.last_read);
    }
}

void expire_consumers(ShardState& shard) {
    if (!shard.consumers) return;
    drop_consumers_if(shard, [&](const Consumer& consumer) {
        shard.has_expiring |= consumer.spec.is_transient;
        return consumer.spec.is_transient && shard.served() - consumer.last_read > subscription_lease;
    });
}

}  // namespace tandem::runtime
