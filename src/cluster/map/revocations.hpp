// Boxes accept the first admin token and the sessions of tokens without finding them in the map. So the map lists
// those of them that have ended.
#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "base/wire.hpp"

namespace tandem {

// A token's sessions from before protocol 9 are all alike, and have zeros.
struct SessionId {
    std::uint64_t map_version = 0;  // When it began.
    wire::Fixed64 serial{};         // Drawn at random.
    friend bool operator==(const SessionId&, const SessionId&) = default;
};

struct EndedSessions {
    std::string token_hash;
    std::uint64_t all_before = 0;  // A version of the map. It rises when the list has no more room.
    std::vector<SessionId> listed;
    friend bool operator==(const EndedSessions&, const EndedSessions&) = default;
};

struct Revocations {
    std::vector<std::string> first_tokens;  // Their hashes.
    std::vector<EndedSessions> sessions;
    // A token that an operator had named "admin" has been revoked. A repeat of that must not end the first token too.
    bool admin_was_another = false;

    [[nodiscard]] bool has_ended(std::string_view token_hash, const SessionId& session) const {
        const auto ended = std::ranges::find(sessions, token_hash, &EndedSessions::token_hash);
        return ended != sessions.end() &&
               (session.map_version < ended->all_before || std::ranges::count(ended->listed, session) != 0);
    }
    friend bool operator==(const Revocations&, const Revocations&) = default;
};

}  // namespace tandem
