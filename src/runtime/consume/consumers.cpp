#include "runtime/consume/consumers.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/rare.hpp"
#include "runtime/flow/pressure.hpp"
#include "runtime/limits.hpp"

namespace tandem::runtime {
namespace {

constexpr std::size_t most_consumers = 100;  // Of each kind, since every record is matched against each.
constexpr std::uint64_t default_quota_bytes = 1024 * limits::mib;
constexpr std::uint64_t transient_backlog_bytes = 16 * limits::mib;

Stamp stamp_at(const Consumer& consumer, WallTime now) {
    const auto time = static_cast<Stamp>(now.time_since_epoch().count());
    return consumer.latest - consumer.latest % stamps_per_restore + time % stamps_per_restore;
}

void catch_up(Consumer& consumer, WallTime now) {
    consumer.latest = std::max(consumer.latest, stamp_at(consumer, now));
}

std::uint64_t share_of(const ConsumerSpec& spec, const Layout& layout, ShardId shard) {
    const double share = static_cast<double>(layout.range_of(shard).width()) / static_cast<double>(all_points.width());
    return 1 + static_cast<std::uint64_t>(share * static_cast<double>(spec.quota_bytes));
}

// Zero while there is room, one at the quota, and more at its multiples.
std::uint64_t fullness(const Turn& turn, const Consumer& consumer) {
    if (consumer.spec.is_transient) return 0;
    const std::uint64_t share = share_of(consumer.spec, turn.layout(), turn.shard.id);
    return consumer.backlog.bytes() < share ? 0 : consumer.backlog.bytes() / share;
}

bool wants(const ConsumerSpec& spec, const Process& process, ByteView message) {
    if (!process.name.starts_with(spec.prefix)) return false;
    if (spec.types.empty()) return true;
    const schema::Message* const type =
        process.instance.type().program->schema().find_message(schema::fingerprint_in(message));
    return type != nullptr && std::ranges::binary_search(spec.types, type->name);
}

std::string hold_of(const Consumer& consumer) {
    return std::string(consumer_hold) + consumer.spec.name;
}

void let_go(Turn& turn, Consumer& consumer) {
    const std::string hold = hold_of(consumer);
    for (const std::string& name : std::exchange(consumer.held, {})) {
        if (turn.shard_of(name) == turn.shard.id) on_pressure(turn, {name, hold, Signal{}});
    }
}

void let_go_if_there_is_room(Turn& turn, Consumer& consumer) {
    turn.killed = true;  // The census has changed.
    if (!consumer.held.empty() && fullness(turn, consumer) == 0) let_go(turn, consumer);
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

}  // namespace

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
        if (!wants(consumer.spec, process, message)) continue;
        consumer.latest = std::max(consumer.latest + 1, stamp_at(consumer, shard.now));
        consumer.backlog.append(block_site(turn), {wire::Fixed64{consumer.latest}, process.name, number, message});
        has_laggard |= lags(consumer);
        if (const std::uint64_t quotas = fullness(turn, consumer); quotas != 0) {
            TANDEM_RARE("a full backlog holds a process");
            consumer.held.insert(process.name);
            ensure(process.ties).holds[hold_of(consumer)] = {.hops = 1, .halt = quotas > 1};
            is_held = true;
        }
    }
    if (has_laggard) drop_consumers_if(shard, lags);
    return is_held;
}

bool has_full_backlog_for(const Turn& turn, std::string_view process) {
    return std::ranges::any_of(turn.shard.consumers->by_name, [&](const auto& named) {
        return process.starts_with(named.second.spec.prefix) && fullness(turn, named.second) != 0;
    });
}

void keep_only_records_of(Turn& turn, const ProcessFilter& is_kept) {
    if (!turn.shard.consumers) return;
    for (auto& [name, consumer] : turn.shard.consumers->by_name) {
        consumer.backlog = consumer.backlog.part(block_site(turn), is_kept);
        let_go_if_there_is_room(turn, consumer);
    }
}

std::unique_ptr<Consumers> consumers_with_records_of(Turn& turn, const ProcessFilter& is_kept) {
    if (!turn.shard.consumers) return nullptr;
    auto copy = std::make_unique<Consumers>();
    for (const auto& [name, consumer] : turn.shard.consumers->by_name) {
        copy->by_name.emplace(name, Consumer{consumer.spec, consumer.latest, consumer.restored_from, consumer.last_read,
                                             consumer.held, consumer.backlog.part(block_site(turn), is_kept)});
    }
    return copy;
}

void serve_consumer(Turn& turn, Subscriber client, const request::PutConsumer& put) {
    ShardState& shard = turn.shard;
    const ConsumerSpec& spec = put.spec;
    Consumer* consumer = find_consumer(shard, spec.name);
    if (consumer == nullptr) {
        auto& by_name = ensure(shard.consumers).by_name;
        const auto is_alike = [&](const auto& named) { return named.second.spec.is_transient == spec.is_transient; };
        if (std::cmp_greater_equal(std::ranges::count_if(by_name, is_alike), most_consumers)) {
            return turn.answer(client, answer::Refused{fmt::format("a cluster may have {} {}", most_consumers,
                                                                   spec.is_transient ? "such streams" : "consumers")});
        }
        consumer = &by_name[spec.name];
        consumer->spec = spec;
        consumer->spec.quota_bytes = default_quota_bytes;
    } else if (consumer->spec.prefix != spec.prefix || consumer->spec.types != spec.types) {
        return turn.answer(client, answer::Refused{"a consumer of that name has another prefix or other types"});
    }
    if (spec.quota_bytes != 0) consumer->spec.quota_bytes = spec.quota_bytes;
    consumer->last_read = shard.served();
    shard.has_expiring |= spec.is_transient;
    let_go_if_there_is_room(turn, *consumer);
    turn.answer(client, answer::Done{});
}

void serve_consumer(Turn& turn, Subscriber client, const request::ReadBacklog& read) {
    Consumer* const consumer = find_reached(turn, client, read);
    if (consumer == nullptr) return;
    consumer->latest = std::max(consumer->latest, read.latest);
    catch_up(*consumer, turn.shard.now);
    consumer->last_read = turn.shard.served();
    if (consumer->spec.is_transient) consumer->backlog.drop_through(block_site(turn), read.delivered);
    if (turn.outputs == nullptr) return;
    if (turn.outputs->size() > limits::answer_bytes) return turn.answer(client, answer::Busy{});
    Buffer page;
    const std::optional<StreamPosition> stop = consumer->backlog.read(read.after, read.page_bytes, page);
    turn.answer(client, answer::Backlog{page.view(), stop, consumer->latest, consumer->restored_from});
}

void serve_consumer(Turn& turn, Subscriber client, const request::Acknowledge& acknowledge) {
    Consumer* const consumer = find_reached(turn, client, acknowledge);
    if (consumer == nullptr) return;
    catch_up(*consumer, turn.shard.now);
    if (acknowledge.through.stamp > consumer->latest) {
        return turn.answer(client, answer::Refused{"that id is not part of this cluster's history"});
    }
    consumer->backlog.drop_through(block_site(turn), acknowledge.through);
    let_go_if_there_is_room(turn, *consumer);
    turn.answer(client, answer::Done{});
}

void serve_consumer(Turn& turn, Subscriber client, const request::DeleteConsumer& deletion) {
    Consumer* const consumer = find_reached(turn, client, deletion);
    if (consumer == nullptr) return;
    consumer->backlog = Backlog();
    let_go_if_there_is_room(turn, *consumer);
    drop_consumers_if(turn.shard, [&](const Consumer& each) { return &each == consumer; });
    turn.answer(client, answer::Done{});
}

std::vector<BacklogSummary> summarize_backlogs(const ShardState& shard, const Workspace& workspace) {
    std::vector<BacklogSummary> summaries;
    if (!shard.consumers) return summaries;
    for (const auto& [name, consumer] : shard.consumers->by_name) {
        if (consumer.spec.is_transient) continue;
        const Backlog& backlog = consumer.backlog;
        BacklogSummary& summary =
            summaries.emplace_back(consumer.spec, backlog.records(), backlog.bytes(),
                                   share_of(consumer.spec, layout_of(shard, workspace), shard.id));
        if (summary.records != 0) summary.oldest = WallTime(Duration(backlog.oldest() % stamps_per_restore));
    }
    return summaries;
}

void expire_consumers(ShardState& shard) {
    if (!shard.consumers) return;
    drop_consumers_if(shard, [&](const Consumer& consumer) {
        shard.has_expiring |= consumer.spec.is_transient;
        return consumer.spec.is_transient && shard.served() - consumer.last_read > subscription_lease;
    });
}

}  // namespace tandem::runtime
