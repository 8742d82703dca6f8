// Carries an operator's changes to the council, and repeats each until the map shows it or it is refused.
#pragma once

#include <map>

#include "cluster/post.hpp"

namespace tandem {

class Requester {
public:
    Requester(const AgentConfig& config, Post& post, AgentShell& shell) : config_(config), post_(post), shell_(shell) {}

    std::uint64_t request(const change::Any& change, Instant now);
    void on_refusal(const agent_frame::RefuseChange& refusal);
    void on_new_map(const Map& map);
    void tick(const std::vector<BoxId>& council, std::uint64_t map_version, Instant now);

private:
    struct Pending {
        std::string change;
        Instant began;
        Instant sent = long_ago;
        std::uint64_t map_version = 0;
    };

    AgentConfig config_;
    Post& post_;
    AgentShell& shell_;
    std::map<std::uint64_t, Pending> pending_;
    std::uint64_t count_ = 0;
};

}  // namespace tandem
