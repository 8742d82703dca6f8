#include "cluster/map/map_holder.hpp"

#include <utility>

#include "base/box_ids.hpp"
#include "base/check.hpp"

namespace tandem {

bool MapHolder::offer(MapPtr map, ByteView bytes, Instant now) {
    if (map->version <= version() || map->founding < founding_) return false;
    if (map->is_foreign_to(config_.self, newest_.get())) return false;
    note_awaited_boxes(*map);
    newest_ = std::move(map);
    bytes_ = std::make_shared<const std::string>(bytes);
    fetched_ = long_ago;
    if (!journaling_) journal_newest(now);
    return true;
}

void MapHolder::journal_newest(Instant now) {
    journaling_ = newest_;
    journal_began_ = now;
    shell_.journal(newest_, bytes_);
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

void MapHolder::note_awaited_boxes(const Map& map) {
    // Only among more can a founding go on without a box that is down.
    const bool awaits_all_counted =
        std::cmp_less_equal(std::ranges::count_if(map.boxes, &Box::counts), 2 * faulty_at_once + 1);
    for (const BoxId id : box_ids(map.boxes.size())) {
        const Box& box = map.boxes[id];
        if (box.serves() || (box.counts() && awaits_all_counted)) {
            awaited_since_.try_emplace(id, newest_ ? map.version : 0);
        } else {
            awaited_since_.erase(id);
        }
    }
}

std::uint64_t MapHolder::journaled_at(BoxId box) const {
    if (box == config_.self) return journaled_;
    return journaled_at_.contains(box) ? journaled_at_.at(box) : 0;
}

// A founding starts from the maps that it finds. By an old one, it would go on without a box that has since come up.
bool MapHolder::is_awaited(BoxId box, const std::vector<BoxId>& neighbours) const {
    return awaited_since_.contains(box) && std::ranges::none_of(neighbours, [&](BoxId other) {
               return newest_->boxes[other].serves() && journaled_at(other) < awaited_since_.at(box);
           });
}

bool MapHolder::is_saved(std::uint64_t seen, const std::vector<BoxId>& neighbours) const {
    // A map that this box has yet to see may be of a new founding, which need not descend from that version.
    const auto keeps_it = [&](BoxId box) {
        return journaled_at(box) >= seen && journaled_at(box) <= version() && is_awaited(box, neighbours);
    };
    const auto disks = (keeps_it(config_.self) ? 1 : 0) + std::ranges::count_if(neighbours, keeps_it);
    const auto has_run = [](const Box& box) { return box.incarnation != 0 && box.counts(); };
    const auto boxes = std::max<std::size_t>(1, std::ranges::count_if(newest_->boxes, has_run));
    return std::cmp_greater_equal(disks, std::min(boxes, copies_per_shard));
}

void MapHolder::on_version_seen(BoxId at, std::uint64_t version, Instant now) {
    if (version <= this->version() || now - fetched_ < config_.tuning.heartbeat) return;
    fetched_ = now;
    post_.send(at, agent_frame::FetchMap{this->version()});
}

}  // namespace tandem
