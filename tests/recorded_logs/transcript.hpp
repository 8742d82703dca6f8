// Runs one shard's log on a primary's node and a backup's, with no cluster, and writes down all that it yields.
//
// A recorded cluster is a folder with `start`, and with `N.log` and `N.transcript` for each shard. Its modules are in
// `../modules`.
#pragma once

#include <filesystem>

#include "protocol/heap_shelf.hpp"
#include "runtime/node_core.hpp"

namespace tandem::recorded {

// The file `start`.
struct Start {
    std::uint32_t shard_count = 0;
    ModuleHash module{};
};

void for_each_event(ByteView log, const std::function<void(const event::Any&)>& visit);

class Transcriber {
public:
    // Runs the entries of `log`, which begins where the shard does. The logs of the earlier shards must be in
    // `cluster`.
    Transcriber(const std::filesystem::path& cluster, ShardId shard, ByteView log);

    // Runs one more. Throws if a copy cannot go on, or differs from the digests that the log holds.
    void run(const Entry& entry, std::optional<ByteView> to_follow = std::nullopt);

    // A line with the hash of each send and answer, and now and then one with the hash of a snapshot.
    [[nodiscard]] const std::string& transcript() const { return transcript_; }
    // Without its events.
    [[nodiscard]] const Entry& last() const { return last_; }
    // What the primary wants its next Tick to carry.
    [[nodiscard]] const std::string& agenda() const { return agenda_; }

private:
    void load(const std::filesystem::path& cluster, ShardId shard, ByteView log);
    void order_both(const to_node::Any& order);
    void order(NodeCore& node, const to_node::Any& order);
    void hear(ByteView reports);
    void write_outputs(ByteView outputs);
    void write_line(std::string_view what, ByteView bytes);

    HeapShelf shelf_;
    NodeCore primary_;
    NodeCore backup_;
    BinPtr snapshot_;  // Of one that was ordered. During a split it comes some entries later.
    Entry last_;
    std::string agenda_;
    std::string transcript_;
};

}  // namespace tandem::recorded
