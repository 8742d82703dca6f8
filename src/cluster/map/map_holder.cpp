#include "cluster/map/map_holder.hpp"

#include "base/check.hpp"

namespace tandem {
namespace {

constexpr std::chrono::seconds longest_sync{3};

}  // namespace

bool MapHolder::offer(MapPtr map, ByteView bytes, Instant now) {
    if (map->version <= version() || map->founding < founding_) return false;
    newest_ = std::move(map);
    bytes_ = std::make_shared<const std::string>(bytes);
    fetched_ = long_ago;
    if (!journaling_) journal_newest(now);
    return true;
}

void MapHolder::journal_newest(Instant now) {
    journaling_ = newest_;
    journal_began_ = now;
    shell_.journal(bytes_);
}

void MapHolder::on_journaled(Instant now) {
    TANDEM_CHECK(journaling_ != nullptr);
    last_write_took_ = write_age(now);
    const MapPtr map = std::exchange(journaling_, nullptr);
    const bool is_new = std::exchange(journaled_, map->version) != map->version;
    if (is_new && config_.self < map->boxes.size()) {
        const Box& own = map->boxes[config_.self];
        // Lanes would erase their shards. If the box was wrongly named as gone, they hold what no other disk does.
        if (own.incarnation == config_.incarnation && own.state != BoxState::removed) shell_.adopt(map);
    }
    if (map != newest_) journal_newest(now);
}

bool MapHolder::is_saved(SeenMap seen, const std::vector<BoxId>& neighbours, Instant now) const {
    // A map that this box has yet to see may be of a new founding, which need not descend from that version.
    const auto has_it = [&](std::uint64_t journaled) { return journaled >= seen.version && journaled <= version(); };
    std::size_t disks = has_it(journaled_) ? 1 : 0;
    for (const BoxId box : neighbours) disks += journaled_at_.contains(box) && has_it(journaled_at_.at(box)) ? 1 : 0;
    const auto has_run = [](const Box& box) { return box.incarnation != 0 && box.state != BoxState::removed; };
    const auto boxes = std::max<std::size_t>(1, std::ranges::count_if(newest_->boxes, has_run));
    const bool may_skip_one = boxes < copies_per_shard + faulty_at_once && now - seen.at > longest_sync;
    return disks >= std::min(boxes, may_skip_one ? copies_per_shard - 1 : copies_per_shard);
}

void MapHolder::on_version_seen(BoxId at, std::uint64_t version, Instant now) {
    if (version <= this->version() || now - fetched_ < config_.tuning.heartbeat) return;
    fetched_ = now;
    post_.send(at, agent_frame::FetchMap{this->version()});
}

}  // namespace tandem
