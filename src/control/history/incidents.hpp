// Reads a history as an operator would: what went wrong at about the same time is one incident.
#pragma once

#include "control/history/history.hpp"

namespace tandem {

// An incident by itself. A shorter wait is kept, and counts, only near a failover.
inline constexpr Duration long_wait = std::chrono::milliseconds(500);

struct Incident {
    WallTime from;
    WallTime to;
    Duration longest_wait{};           // For a client that asked at the worst moment, and kept trying.
    Duration outage{};                 // How long no box served.
    std::vector<std::string> boxes;    // That were taken out.
    std::vector<std::string> unheard;  // In its outage, by those that heard the most.
    bool turned_away = false;          // If so, `longest_wait` is only that of one request.
};

// Oldest first.
std::vector<Incident> incidents_in(const ClusterHistory& history, const Symptoms& symptoms = {});

// The JSON of docs/history.md. It leaves out what ended before `since`.
std::string history_json(const ClusterHistory& history, WallTime since, WallTime now, const Symptoms& symptoms = {});

}  // namespace tandem
