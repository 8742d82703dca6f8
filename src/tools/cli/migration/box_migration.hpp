// Runs one box with the previous release, until its folder needs no rule that only that program has.
//
// The boxes need each other for that, since a shard commits nothing without three of them. They have no way to talk
// but through that program, so each decides by the map and the status alone. A box with old data raises the protocol
// and orders new bases, unless another has. Any box stays until all that it can reach have saved theirs.
// Nothing is kept but in the cluster itself, so the command may be killed at any moment and run again.
#pragma once

#include <set>

#include "base/os/child.hpp"
#include "cluster/map/map.hpp"
#include "tools/cli/migration/commands.hpp"

namespace tandem::cli {

class BoxMigration {
public:
    // Only reads the folder.
    BoxMigration(BoxToMigrate box, SessionOptions session);

    [[nodiscard]] const std::string& name() const { return config_.boxes.at(config_.self).name; }
    // As it was found before the start, or after the stop.
    [[nodiscard]] const std::optional<std::string>& old_data() const { return old_data_; }
    // Whether another box of its cluster could have old data, and this one could tell.
    [[nodiscard]] bool may_be_needed() const;

    void start();
    // Looks at the cluster, and does what is due. Returns what it waits for, or nothing once the box may stop.
    std::optional<std::string> step();
    void ask_to_stop();
    void await_stop();

private:
    [[nodiscard]] MapPtr stored_map() const;
    void vouch_for_absent_boxes() const;
    [[nodiscard]] std::optional<boost::json::value> ask_own_status() const;
    void follow_erasures(const Map& map);
    void note_finished_boxes(const boost::json::value& status);
    std::string lead(const boost::json::value& status);
    std::optional<std::string> stay_for_others(const boost::json::value& status);

    BoxToMigrate box_;
    SessionOptions session_;
    BoxConfig config_;
    ClusterFile cluster_;
    std::optional<std::string> old_data_;
    std::optional<os::Child> host_;

    std::uint64_t version_at_start_ = 0;  // Of the map.
    bool has_orders_ = false;             // Every shard has been given an erasure since that.
    ErasureNumber latest_erasure_ = 0;
    std::set<std::string> finished_;  // The boxes that have finished that erasure. Some may have left since.
    Instant quiet_since_;  // Since then the cluster has had no new erasure, and no box has been seen at work on one.
    Instant last_served_;  // When all shards last answered.
};

}  // namespace tandem::cli
