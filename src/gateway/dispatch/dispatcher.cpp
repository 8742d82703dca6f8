#include "gateway/dispatch/dispatcher.hpp"

#include <span>

#include "protocol/gateway_frames.hpp"

namespace tandem {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t fetched_ahead = 4;  // Answers, for each of the three steps.

}  // namespace

void Dispatcher::deliver(ByteView frames) {
    answer_ids_.clear();
    const auto note_id = [&](const to_gateway::Answer& frame) { answer_ids_.push_back(frame.id); };
    const auto note_ids = [&](const to_gateway::Answers& frame) { frame.for_each(note_id); };
    wire::for_each_frame<to_gateway::Any>(frames, wire::Overloaded{note_id, note_ids, [](const auto&) {}});
    std::span<const RequestId> coming = answer_ids_;
    for (const RequestId id : coming.first(std::min(coming.size(), 2 * fetched_ahead))) calls_.expect_answer(id);
    const auto on_answer = [&](const to_gateway::Answer& frame) {
        if (coming.size() > 4 * fetched_ahead) calls_.expect_answer_later(coming[4 * fetched_ahead]);
        if (coming.size() > 2 * fetched_ahead) calls_.expect_answer(coming[2 * fetched_ahead]);
        if (coming.size() > fetched_ahead) calls_.expect_answer_next(coming[fetched_ahead]);
        coming = coming.subspan(1);
        wire::for_each_frame<answer::Any>(frame.payload, [&]<class Kind>(const Kind& kind) {
            if constexpr (std::is_same_v<Kind, answer::Switched>) return on_switched_(kind);
            if constexpr (std::is_same_v<Kind, answer::CallsWait>) return service_callers_.on_calls_wait(kind);
            if constexpr (std::is_same_v<Kind, answer::NeedsPurge>) return late_purges_.add(kind.shard, kind.through);
            // These share their id with the Subscribe, but do not answer it.
            constexpr bool streamed = std::is_same_v<Kind, answer::Records> || std::is_same_v<Kind, answer::Reminder>;
            const answer::Any answer = kind;
            if (streamed || !calls_.on_answer(frame.id, answer)) feeds_.on_answer(frame.id, answer);
        });
    };
    const auto on_answers = [&](const to_gateway::Answers& frame) { frame.for_each(on_answer); };
    const auto on_busy = [&](const to_gateway::Busy& frame) { calls_.on_busy(frame.id); };
    const auto on_link_broke = [&](const to_gateway::LinkBroke& frame) {
        for (ShardId shard = 0; shard < calls_.shard_count(); ++shard) {
            if (calls_.primary(shard) == frame.box) recover(shard);
        }
    };
    const auto on_led = [&](const to_gateway::Led& frame) {
        calls_.set_primary(frame.shard, frame.by);
        recover(frame.shard);
    };
    const auto on_committed = [&](const to_gateway::Committed& frame) { history_.on_committed(frame.time); };
    const auto on_credit = [&](const to_gateway::Credit& frame) { calls_.on_credit(frame); };
    const auto on_rate_level = [&](const to_gateway::RateLevel& frame) { calls_.on_rate_level(frame); };
    wire::for_each_frame<to_gateway::Any>(frames, wire::Overloaded{on_rate_level, on_answer, on_answers, on_busy,
                                                                   on_link_broke, on_led, on_committed, on_credit});
}

void Dispatcher::set_map(MapPtr map) {
    map_ = std::move(map);
    const std::uint32_t shards = calls_.shard_count();
    calls_.set_map(map_);
    history_.on_map(*map_);
    late_purges_.set_map(map_);
    if (calls_.shard_count() != shards) feeds_.follow_splits();
    service_callers_.on_map();
}

void Dispatcher::recover(ShardId shard) {
    calls_.resend_all(shard);
    feeds_.resubscribe_all(shard);
    service_callers_.recover(shard);
}

void Dispatcher::add(std::shared_ptr<BacklogReader> reader) {
    backlog_readers_.emplace_back(std::move(reader))->advance();
}

void Dispatcher::tick() {
    calls_.tick();
    feeds_.tick();
    service_callers_.tick();
    late_purges_.tick(calls_.now());
    std::erase_if(backlog_readers_, [](const auto& reader) { return reader->is_stopped(); });
    for (const auto& reader : std::vector(backlog_readers_)) reader->tick();
}

std::optional<Duration> Dispatcher::tick_interval() const {
    if (calls_.has_shards_to_tend() || calls_.awaits_replies() || !backlog_readers_.empty()) return 20ms;
    const std::optional<Duration> for_services = service_callers_.tick_interval();
    if (feeds_.subscriptions() > 0 || calls_.has_memory_to_free() || late_purges_.has_any())
        return std::min<Duration>(250ms, for_services.value_or(250ms));
    return for_services;
}

}  // namespace tandem
