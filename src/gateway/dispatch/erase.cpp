#include "gateway/dispatch/erase.hpp"

#include "gateway/dispatch/fan_out.hpp"

namespace tandem::gateway {

void erase_from_state(Calls& calls, const request::Erase& erase, std::function<void(const ErasedFromState&)> done) {
    using Outcome = ErasedFromState::Outcome;
    const auto result = std::make_shared<ErasedFromState>();
    const auto change = std::make_shared<change::PurgeProcess>();
    change->process = {wire::Fixed64{hash64(erase.name)}, point_of(erase.name)};
    const auto on_answer = [result, change, &calls](ShardId shard, const answer::Any& answer) {
        if (const auto* erased = std::get_if<answer::Erased>(&answer)) {
            change->purge.erasures.push_back({shard, erased->through});
            if (shard == calls.layout().shard_at(change->process.point))
                change->process.mark = {shard, erased->through};
            result->was_running |= erased->was_running;
        } else if (!std::holds_alternative<answer::Done>(answer)) {
            result->outcome = std::holds_alternative<answer::Held>(answer) ? Outcome::held : Outcome::unanswered;
        }
    };
    const auto on_end = [result, change, &calls, report = std::move(done)](const std::vector<ShardId>& silent) {
        result->purge = calls.speaks(protocol_of_0_6) ? change::Any(*change) : change->purge;
        if (!silent.empty()) result->outcome = Outcome::unanswered;
        report(*result);
    };
    ask_shards(calls, every_shard(calls), erase, on_answer, on_end);
}

void ErasureQueue::add(Item item) {
    items_.push_back(std::move(item));
    if (items_.size() == 1) send_first();
}

void ErasureQueue::send_first() {
    erase_from_state(calls_, {items_.front().process, items_.front().once},
                     [this](const ErasedFromState& erased) { on_end(erased); });
}

void ErasureQueue::on_end(const ErasedFromState& erased) {
    // Each asks every shard, so the rest would only wait as long for the same failure.
    if (erased.outcome != ErasedFromState::Outcome::done) {
        for (const Item& item : std::exchange(items_, {})) item.done({erased.outcome});
        return;
    }
    const Item ended = std::move(items_.front());
    items_.pop_front();
    while (!items_.empty() && !items_.front().is_wanted()) items_.pop_front();
    if (!items_.empty()) send_first();
    ended.done(erased);
}

}  // namespace tandem::gateway
