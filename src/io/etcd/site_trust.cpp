#include "io/etcd/site_trust.hpp"

#include "io/etcd/electorate.hpp"

namespace tandem::etcd {

void SiteTrust::on_reading(const StoreReading& reading, const MapPtr& own, Instant now) {
    reading_ = reading;
    reading_stands_until_ = now + patience;
    if (now < trusted_until_) trusted_until_ = reading_stands_until_;
    if (own && reading.own == own->version)
        highest_stored_ = std::max(highest_stored_, MapAge{own->founding, reading.stored});
}

void SiteTrust::on_standing(BoxId from, const Standing& standing, Instant asked, const MapPtr& own, Instant now) {
    if (!own || from >= own->boxes.size() || standing.map > age_of(own) || asked > now) return;
    const Box& box = own->boxes[from];
    if (box.counts() && box.incarnation == standing.incarnation) ran_as_mapped_[from] = asked;
    std::erase_if(ran_as_mapped_, [&](const auto& seen) { return now - seen.second >= patience; });
    const bool is_most = 2 * std::ssize(ran_as_mapped_) > std::ranges::count_if(own->boxes, &Box::counts);
    if (standing.led || is_most) trusted_until_ = std::max(trusted_until_, asked + patience);
}

void SiteTrust::on_kept_disk(BoxId from, const Standing& standing, Instant asked, const MapPtr& own, Instant now) {
    if (!own || standing.map > age_of(own) || asked > now) return;
    kept_disk_[from] = asked;
    if (would_know_of_later_map(*own, now)) trusted_until_ = std::max(trusted_until_, asked + patience);
}

// After a blackout a whole site may have been put back from copies, so somebody must have stayed up.
bool SiteTrust::would_know_of_later_map(const Map& own, Instant now) const {
    const auto is_recent = [&](const auto& seen) { return now - seen.second < patience; };
    const Electorate electorate(own.boxes, {});
    std::set<BoxId> absent(electorate.boxes().begin(), electorate.boxes().end());
    for (const auto* witnesses : {&ran_as_mapped_, &kept_disk_}) {
        for (const auto& seen : *witnesses) {
            if (is_recent(seen)) absent.erase(seen.first);
        }
    }
    return std::ranges::any_of(ran_as_mapped_, is_recent) &&
           electorate.can_do_without(absent, Electorate::disks_that_may_forget - 1);
}

bool SiteTrust::holds(const MapPtr& own, Instant now) const {
    return own && now < trusted_until_ && !lacks_map(own, now);
}

// Every map has been in etcd, so an earlier one there means that etcd was emptied or restored.
bool SiteTrust::lacks_map(const MapPtr& own, Instant now) const {
    if (is_away(now) || reading_.own != own->version) return false;
    return reading_.stored < reading_.own || MapAge{own->founding, reading_.stored} < highest_stored_;
}

}  // namespace tandem::etcd
