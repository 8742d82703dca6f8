#include "io/etcd/site_trust.hpp"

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

bool SiteTrust::holds(const MapPtr& own, Instant now) const {
    return own && now < trusted_until_ && !lacks_map(own, now);
}

// Every map has been in etcd, so an earlier one there means that etcd was emptied or restored.
bool SiteTrust::lacks_map(const MapPtr& own, Instant now) const {
    if (is_away(now) || reading_.own != own->version) return false;
    return reading_.stored < reading_.own || MapAge{own->founding, reading_.stored} < highest_stored_;
}

}  // namespace tandem::etcd
