#include "gateway/dispatch/erase.hpp"

#include "gateway/dispatch/fan_out.hpp"

namespace tandem::gateway {

void erase_from_state(Calls& calls, const request::Erase& erase, std::function<void(const ErasedFromState&)> done) {
    using Outcome = ErasedFromState::Outcome;
    const auto result = std::make_shared<ErasedFromState>();
    const auto on_answer = [result](ShardId shard, const answer::Any& answer) {
        if (const auto* erased = std::get_if<answer::Erased>(&answer)) {
            result->purge.erasures.push_back({shard, erased->through});
            result->was_running |= erased->was_running;
        } else if (!std::holds_alternative<answer::Done>(answer)) {
            result->outcome = std::holds_alternative<answer::Held>(answer) ? Outcome::held : Outcome::unanswered;
        }
    };
    const auto on_end = [result, report = std::move(done)](const std::vector<ShardId>& silent) {
        if (!silent.empty()) result->outcome = Outcome::unanswered;
        report(*result);
    };
    ask_shards(calls, every_shard(calls), erase, on_answer, on_end);
}

}  // namespace tandem::gateway
