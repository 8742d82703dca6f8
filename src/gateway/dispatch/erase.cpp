#include "gateway/dispatch/erase.hpp"

#include "gateway/dispatch/commands.hpp"
#include "gateway/dispatch/fan_out.hpp"

namespace tandem::gateway {

void erase_from_state(Calls& calls, const request::Erase& erase, std::function<void(const ErasedFromState&)> done,
                      const Consent& consent, bool is_bare) {
    using Outcome = ErasedFromState::Outcome;
    const auto result = std::make_shared<ErasedFromState>();
    const auto change = std::make_shared<change::PurgeProcess>();
    change->process = {wire::Fixed64{hash64(erase.name)}, point_of(erase.name)};
    const auto remains = std::make_shared<Remains>();
    const auto on_erased = [result, change, &calls](ShardId shard, const answer::Erased& erased, ErasureMark mark) {
        change->purge.erasures.push_back({shard, erased.through});
        if (shard == calls.layout().shard_at(change->process.point)) {
            change->process.mark = mark;
            result->owner = shard;
        }
        result->was_running |= erased.was_running;
    };
    const auto on_answer = [result, remains, on_erased, is_bare](ShardId shard, const answer::Any& answer) {
        if (const auto* erased = std::get_if<answer::Erased>(&answer)) {
            on_erased(shard, *erased, {shard, erased->through});
        } else if (const auto* earlier = std::get_if<answer::ErasedEarlier>(&answer)) {
            on_erased(shard, earlier->erased, earlier->mark);
        } else if (const auto* read = std::get_if<Remains>(&answer)) {
            if (!read->empty()) *remains = *read;
            if (remains->key) remains->key->is_bare = is_bare;
        } else if (std::holds_alternative<answer::MayBeRepeat>(answer)) {
            result->outcome = Outcome::may_be_repeat;
        } else if (std::holds_alternative<answer::Reused>(answer)) {
            result->outcome = Outcome::key_is_too_old;
        } else if (!std::holds_alternative<answer::Done>(answer)) {
            result->outcome = std::holds_alternative<answer::Held>(answer) ? Outcome::held : Outcome::unanswered;
        }
    };
    const auto on_end = [result, change, remains, &calls,
                         report = std::move(done)](const std::vector<ShardId>& silent) {
        result->purge = remains->empty() ? change::Any(*change) : change::PurgeProcessWithRemains{*change, *remains};
        if (!silent.empty() && result->outcome != Outcome::withdrawn) result->outcome = Outcome::unanswered;
        if (!silent.empty() && std::ranges::all_of(silent, std::bind_front(is_amid_split, std::cref(calls))))
            result->why_unanswered = explain_unended_split(silent.front());
        report(*result);
    };
    const auto read_remains = [=, &calls, name = std::string(erase.name),
                               once = erase.once](const std::vector<ShardId>& silent) {
        if (!silent.empty() || result->outcome != Outcome::done) return on_end(silent);
        ask_shards(calls, {calls.shard_of(name)}, request::ReadRemains{name, once}, on_answer, on_end);
    };
    // The process's last records may be logged only after its erasure (protocol/transcript.hpp). A shard's first answer
    // has waited for them, so the position in its second lies beyond them.
    const auto ask_again = [=, &calls, name = std::string(erase.name),
                            once = erase.once](const std::vector<ShardId>& silent) {
        if (!silent.empty() || result->outcome != Outcome::done || change->purge.erasures.empty())
            return on_end(silent);
        std::vector<ShardId> shards;
        for (const Erasure& erasure : std::exchange(change->purge.erasures, {})) shards.push_back(erasure.shard);
        ask_shards(calls, shards, request::Erase{name, once}, on_answer, read_remains);
    };
    const auto confirm = [result, consent](CommandVersion version, const Consent::Then& then) {
        consent.ask(version, [result, then](bool is_given) {
            if (!is_given) result->outcome = Outcome::withdrawn;
            then(is_given);
        });
    };
    command_process(calls, {erase.name, is_bare}, {.request = erase, .consent = {.confirm = confirm}}, on_answer,
                    ask_again);
}

void find_guarded_ends(Calls& calls, const Map& map, const std::vector<ShardId>& shards,
                       std::function<void(std::optional<std::vector<Erasure>>)> done) {
    calls.erasure_guard().on_map(map);  // This gateway may not have it yet.
    const auto ends = std::make_shared<std::optional<std::vector<Erasure>>>(std::in_place);
    const auto on_answer = [ends](ShardId shard, const answer::Any& answer) {
        const auto* const end = std::get_if<answer::Erased>(&answer);
        if (end == nullptr) return ends->reset();
        if (*ends) (*ends)->push_back({shard, end->through});
    };
    ask_shards(calls, shards, request::FindLogEnd{}, on_answer,
               [ends, done = std::move(done)](const std::vector<ShardId>& silent) {
                   done(silent.empty() ? *ends : std::nullopt);
               });
}

change::Purge& purge_in(change::Any& erasure) {
    if (auto* const with_remains = std::get_if<change::PurgeProcessWithRemains>(&erasure))
        return with_remains->erasure.purge;
    return std::get<change::PurgeProcess>(erasure).purge;
}

void ErasureQueue::add(Item item) {
    items_.push_back(std::move(item));
    if (items_.size() == 1) send_first();
}

void ErasureQueue::send_first() {
    const Item& first = items_.front();
    erase_from_state(
        calls_, {first.process, first.once}, [this](const ErasedFromState& erased) { on_end(erased); }, first.consent,
        first.is_bare);
}

void ErasureQueue::on_end(const ErasedFromState& erased) {
    // Each asks every shard, so the rest would only wait as long for the same failure.
    if (erased.outcome == ErasedFromState::Outcome::held || erased.outcome == ErasedFromState::Outcome::unanswered) {
        for (const Item& item : std::exchange(items_, {}))
            item.done({.outcome = erased.outcome, .why_unanswered = erased.why_unanswered});
        return;
    }
    const Item ended = std::move(items_.front());
    items_.pop_front();
    std::vector<Item> withdrawn;
    for (; !items_.empty() && !items_.front().consent.is_wanted(); items_.pop_front())
        withdrawn.push_back(std::move(items_.front()));
    if (!items_.empty()) send_first();
    ended.done(erased);
    for (const Item& item : withdrawn) item.done({ErasedFromState::Outcome::withdrawn});
}

}  // namespace tandem::gateway
