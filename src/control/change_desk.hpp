// Sees an operator's changes through to their answers. A change goes to the coordinator, except for a Recover that no
// coordinator could make: that one goes into the map from which a fresh etcd is founded. No Recover is made before
// every box within reach has tried the named boxes, and none has had an answer.
#pragma once

#include <map>

#include "cluster/agent.hpp"
#include "control/box_search.hpp"
#include "control/control.hpp"
#include "io/etcd/map_store.hpp"

namespace tandem {

class ChangeDesk {
public:
    using Done = std::function<void(ChangeResult)>;

    ChangeDesk(BoxId self, Agent& agent, etcd::MapStore& store, BoxSearch& search)
        : self_(self), agent_(agent), store_(store), seats_(store.seats()), search_(search) {}

    void submit(const change::Any& change, Done done, Instant now, const ChangeTerms& terms = {});
    void on_change_done(std::uint64_t id, const std::optional<std::string>& refusal);
    void tick(Instant now);

private:
    struct Recovery {
        change::Recover change;
        std::vector<BoxId> gone;
        Done done;
        ChangeTerms terms;
        Instant began;
        bool founding = false;                       // The search is over, and the founder has the names.
        std::optional<bool> majority_lives = false;  // Empty while it is sought through an operator's etcd.
        std::optional<std::uint64_t> made_in;        // The first version that was seen to be without those boxes.
    };

    void begin_recovery(const change::Recover& recover, Done done, Instant now, const ChangeTerms& terms);
    // True once the recovery has been answered or handed to the coordinator.
    bool advance(Recovery& recovery, Instant now);
    void remind(const Recovery& recovery, Instant now);
    // Says which of these boxes is running, if one is known to be.
    [[nodiscard]] std::optional<std::string> sign_of_life(const std::vector<BoxId>& boxes, Instant now) const;

    BoxId self_;
    Agent& agent_;
    etcd::MapStore& store_;
    etcd::Seats& seats_;
    BoxSearch& search_;
    std::map<std::uint64_t, Done> requested_;
    std::vector<std::pair<std::uint64_t, std::optional<std::string>>> ended_;
    std::optional<Recovery> recovery_;
    Instant next_reminder_;
};

}  // namespace tandem
