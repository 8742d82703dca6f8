// The first half of an erasure, in which every shard takes the process out of its state. The second is a change of the
// map, which has every box take it out of its files.
#pragma once

#include <deque>
#include <functional>

#include "base/wanted.hpp"
#include "cluster/coordinator/changes.hpp"
#include "gateway/dispatch/calls.hpp"

namespace tandem::gateway {

struct ErasedFromState {
    enum class Outcome : std::uint8_t { done, held, unanswered, withdrawn, may_be_repeat, key_is_too_old };
    Outcome outcome = Outcome::done;
    bool was_running = false;
    change::Any purge;  // The second half.
    ShardId owner = 0;
    std::string why_unanswered = "some shards did not answer";
};

void erase_from_state(Calls& calls, const request::Erase& erase, std::function<void(const ErasedFromState&)> done,
                      const Consent& consent = {}, bool is_bare = false);

// Between the two halves, once `map` has announced a name: where the logs of those shards end. No later entry has
// anything of the erased process, so the purge must reach that far. `done` gets nothing if a shard does not answer.
void find_guarded_ends(Calls& calls, const Map& map, const std::vector<ShardId>& shards,
                       std::function<void(std::optional<std::vector<Erasure>>)> done);
// The part of an erasure's change that lists the shards.
change::Purge& purge_in(change::Any& erasure);

// An erasure makes its shard rewrite every consumer's backlog, and whatever is logged behind it waits. So a gateway
// sends one at a time.
class ErasureQueue {
public:
    struct Item {
        std::string process;
        ProducerId once{};
        Consent consent;  // If it is no longer wanted when its turn comes, the item ends as withdrawn.
        std::function<void(const ErasedFromState&)> done;
        bool is_bare = false;  // As in request::Guarded.
    };

    explicit ErasureQueue(Calls& calls) : calls_(calls) {}

    void add(Item item);

private:
    void send_first();
    void on_end(const ErasedFromState& erased);

    Calls& calls_;
    std::deque<Item> items_;  // The first is under way.
};

}  // namespace tandem::gateway
