// The parts of `apply_change`. Each makes its change whole, or refuses it and leaves the map untouched.
#pragma once

#include "cluster/coordinator/changes.hpp"

namespace tandem::change {

using Refusal = std::optional<std::string>;

constexpr std::size_t longest_text = 256;  // Every box holds the map, and the store keeps thousands of its versions.

// In box_changes.cpp.
Refusal make(Map& map, const AddBox& add);
Refusal make(Map& map, const MoveBox& move);
Refusal make(Map& map, const DrainBox& drain);
Refusal make(Map& map, const RemoveBox& remove);
Refusal make(Map& map, const Release& release);
Refusal make(Map& map, const Recover& recover);

// In access_changes.cpp.
Refusal make(Map& map, const AddToken& add);
Refusal make(Map& map, const AddLimitedToken& limited);
Refusal make(Map& map, const AddSeededToken& seeded);
Refusal make(Map& map, const AddTokenAs& add);
Refusal make(Map& map, const AddTokenWithShare& shared);
Refusal make(Map& map, const RevokeToken& revoke);
Refusal make(Map& map, const RevokeAdmin& revoke);
Refusal make(Map& map, const RevokeFirstToken& first);
Refusal make(Map& map, const RenewPassSalt& renew);
Refusal make(Map& map, const EndSession& end);

// In login_changes.cpp.
Refusal make(Map& map, const SetLogin& set);
Refusal make(Map& map, const RemoveLogin& remove);
Refusal make(Map& map, const NoteProvider& note);
Refusal make(Map& map, const EndPersonsSession& end);

// In deploy_changes.cpp.
Refusal make(Map& map, const BeginDeploy& begin);
Refusal make(Map& map, const EndDeploy& end);
Refusal make(Map& map, const TurnDeployBack& turn);

}  // namespace tandem::change
