// Carries an operator's changes to the council, and repeats each until the map shows it or it is refused.
// It confirms a change only once that map is saved, so that a blackout cannot take it back. A change of
// access also waits for every box that may serve.
// A request is good for one version of the map, and is renewed for the next only while its terms hold.
#pragma once

#include <map>

#include "cluster/map/map_holder.hpp"
#include "cluster/map/map_spread.hpp"

namespace tandem {

class Requester {
public:
    Requester(const AgentConfig& config, const MapHolder& maps, const MapSpread& spread, Post& post, AgentShell& shell)
        : config_(config), maps_(maps), spread_(spread), post_(post), shell_(shell) {}

    std::uint64_t request(const change::Any& change, Instant now, ChangeTerms terms);
    void on_refusal(const agent_frame::RefuseChange& refusal);
    void on_new_map(const Map* before, const Map& map);
    void tick(const std::vector<BoxId>& council, const std::vector<BoxId>& neighbours, Instant now);
    // The boxes that have yet to show that they have a change of access.
    [[nodiscard]] const boost::container::flat_set<BoxId>& awaited() const { return awaited_; }

private:
    struct Pending {
        change::Any change;
        std::string encoded;
        ChangeTerms terms;
        Instant began;
        Instant sent = long_ago;
        std::uint64_t map_version = 0;
        std::optional<MapSpread::Progress> made;  // From the first version that was seen to have it.
    };

    bool is_settled(Pending& pending, const std::vector<BoxId>& neighbours, Instant now);
    [[nodiscard]] bool is_overtaken(const Pending& pending) const;
    void repeat(std::uint64_t id, Pending& pending, const std::vector<BoxId>& council, Instant now);

    AgentConfig config_;
    const MapHolder& maps_;
    const MapSpread& spread_;
    Post& post_;
    AgentShell& shell_;
    std::map<std::uint64_t, Pending> pending_;
    boost::container::flat_set<BoxId> awaited_;
    std::uint64_t count_ = 0;
};

}  // namespace tandem
