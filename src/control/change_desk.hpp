// Sees an operator's changes through to their answers. A change goes to the coordinator, except for a Recover that no
// coordinator could make: that one goes into the map from which a fresh etcd is founded.
#pragma once

#include <map>

#include "cluster/agent.hpp"
#include "control/control.hpp"
#include "etcd/seats.hpp"

namespace tandem {

class ChangeDesk {
public:
    using Done = std::function<void(ChangeResult)>;

    ChangeDesk(Agent& agent, etcd::Seats& seats) : agent_(agent), seats_(seats) {}

    void submit(const change::Any& change, Done done, Instant now);
    void on_change_done(std::uint64_t id, const std::optional<std::string>& refusal);
    void tick(Instant now);

private:
    struct Recovery {
        std::vector<BoxId> gone;
        Done done;
        Instant deadline;
    };

    void begin_recovery(const change::Recover& recover, Done done, Instant now);

    Agent& agent_;
    etcd::Seats& seats_;
    std::map<std::uint64_t, Done> requested_;
    std::vector<std::pair<std::uint64_t, std::optional<std::string>>> ended_;
    std::optional<Recovery> recovery_;
    Instant next_reminder_;
};

}  // namespace tandem
