// Holds the newest map, passes it to boxes that lack it, and has each map journaled before this box acts on it.
// It needs no map store, so boxes catch up with each other while that is down.
#pragma once

#include <boost/container/flat_map.hpp>

#include "cluster/post.hpp"

namespace tandem {

class MapHolder {
public:
    MapHolder(const AgentConfig& config, Post& post, AgentShell& shell) : config_(config), post_(post), shell_(shell) {}

    [[nodiscard]] const MapPtr& newest() const { return newest_; }
    [[nodiscard]] std::uint64_t version() const { return newest_ ? newest_->version : 0; }
    [[nodiscard]] std::uint64_t journaled_version() const { return journaled_; }
    // Whether that version, or a later one, is on three disks among this box and its neighbours. The map store does not
    // count, since a blackout founds it anew from the disks, and neither does a box that a founding may leave out.
    [[nodiscard]] bool is_saved(std::uint64_t seen, const std::vector<BoxId>& neighbours) const;
    // A trial write alone holds nothing up.
    [[nodiscard]] Duration journal_stall(Instant now) const {
        return journaled_ == version() ? Duration{} : write_age(now);
    }
    // How long the last write took, or the one in flight has taken if that is longer.
    [[nodiscard]] Duration write_time(Instant now) const { return std::max(last_write_took_, write_age(now)); }

    // True if it is now the newest.
    bool offer(MapPtr map, ByteView bytes, Instant now);
    void on_journaled(Instant now);
    void on_journaled_at(BoxId box, std::uint64_t version) { journaled_at_[box] = version; }
    // Writes the map again, so that `write_time` shows how quick the disk is.
    void try_disk(Instant now) {
        if (!journaling_) journal_newest(now);
    }
    void fence(std::uint32_t founding) { founding_ = founding; }

    void push_to(BoxId box) { post_.send(box, agent_frame::PushMap{version(), *bytes_}); }
    // Fetches from one box at a time, so that each map crosses the network about once for each box.
    void on_version_seen(BoxId at, std::uint64_t version, Instant now);

private:
    [[nodiscard]] Duration write_age(Instant now) const { return journaling_ ? now - journal_began_ : Duration{}; }
    void journal_newest(Instant now);
    void note_awaited_boxes(const Map& map);
    [[nodiscard]] std::uint64_t journaled_at(BoxId box) const;
    [[nodiscard]] bool is_awaited(BoxId box, const std::vector<BoxId>& neighbours) const;

    AgentConfig config_;
    Post& post_;
    AgentShell& shell_;
    MapPtr newest_;
    Blob bytes_;
    MapPtr journaling_;
    std::uint64_t journaled_ = 0;
    boost::container::flat_map<BoxId, std::uint64_t> journaled_at_;  // By the other boxes' heartbeats.
    // The boxes that a founding waits for, and the version from which every map seen has said so.
    boost::container::flat_map<BoxId, std::uint64_t> awaited_since_;
    Instant journal_began_;
    Duration last_write_took_{};
    Instant fetched_ = long_ago;
    std::uint32_t founding_ = 0;
};

}  // namespace tandem
