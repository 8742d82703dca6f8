// What the agents of two boxes say to each other. Every frame is repeated until it has had its effect.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/wire.hpp"
#include "cluster/lane_report.hpp"
#include "cluster/load.hpp"
#include "cluster/map/map.hpp"

namespace tandem::agent_frame {

// The receiver's own last `sent`, and for how long the sender has held it. It proves that the link works both ways.
struct Echo {
    Instant sent;
    Duration held{};
};

// How long ago the sender heard of other boxes. An age is one byte.
struct News {
    struct Sighting {
        BoxId box = 0;
        std::uint8_t age = 0;
    };
    wire::Fixed64 graph{};         // Which boxes the sender takes to exist and to serve.
    std::string ripples;           // For each number of hops, the greatest age among the serving boxes that near.
    std::vector<Sighting> others;  // Running boxes that do not serve.
    std::string ages;              // Of every box. Empty unless the receiver has asked.
    bool wants_ages = false;
};

struct Heartbeat {
    Instant sent;
    std::optional<Echo> echo;
    bool wants_answer = false;
    WallTime wall;
    std::uint64_t map_version = 0;
    std::uint64_t journaled_version = 0;
    News news;
};

// From every box to the first few in line to be coordinator.
struct Report {
    std::uint64_t incarnation = 0;
    std::uint64_t sequence = 0;
    // The sender's incarnation as its map has it. It keeps a late report from before a restart from being recorded.
    std::uint64_t recorded = 0;
    bool in_touch = false;
    // False while it is new and has read too few clocks, is down and lacks a module, or was taken down as unreachable
    // and still misses a box.
    bool ready = false;
    bool fails_trial = false;  // It was taken down, and its disk is still slow, or several of its links are still late.
    std::vector<BoxId> accused;
    std::vector<Stall> stalls;
    Duration disk_stall{};
    Duration lane_stall{};
    std::vector<Petition> petitions;
    Equipment equipment;
};

// Asks for a Report at once.
struct RollCall {};

// For a lane, whose partner on the other box is late. Answered by Pong at once.
struct Ping {
    Instant stamp;
};

struct Pong {
    Instant stamp;
};

struct FetchMap {
    std::uint64_t newer_than = 0;
};

struct PushMap {
    std::uint64_t version = 0;
    ByteView bytes;
};

// Good for one version of the map only, so that a change that was refused cannot be made later.
struct RequestChange {
    std::uint64_t id = 0;
    std::uint64_t map_version = 0;
    ByteView change;  // A frame of change::Any.
};

struct RefuseChange {
    std::uint64_t id = 0;
    std::uint64_t map_version = 0;
    ByteView reason;
};

// Follows each Report of a box that has any (LaneReport::stuck_shards). From protocol 9 on.
struct StuckShards {
    std::vector<ShardId> shards;
};

using Any = std::variant<Heartbeat, Report, RollCall, FetchMap, PushMap, RequestChange, RefuseChange, Ping, Pong,
                         BoxUsage, StuckShards>;

}  // namespace tandem::agent_frame
