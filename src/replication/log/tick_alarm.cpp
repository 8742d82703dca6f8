#include "replication/log/tick_alarm.hpp"

namespace tandem {

void TickAlarm::on(const from_node::Wake& wake) {
    wake_at_ = wake.at;
    latest_ = std::max(wake.at, wake.latest);
    agenda_ = wake.agenda;
    aim();
}

// Alarms go by the cluster's time, which the shard's may be ahead of. One that rings early is aimed again.
void TickAlarm::aim() {
    if (wake_at_ != WallTime::max()) set(latest_ - (replica_.time() - lane_.wall));
}

void TickAlarm::set(WallTime at) {
    if (at >= alarm_at_) return;  // The earlier alarm will set this one, so the queue does not fill with dead ones.
    alarm_at_ = at;
    lane_.alarms.emplace(at, replica_.shard());
}

bool TickAlarm::ring() {
    if (alarm_at_ > lane_.wall) return false;
    alarm_at_ = WallTime::max();
    is_owed_ = wake_at_ != WallTime::max() && (is_owed_ ? wake_at_ : latest_) <= replica_.time();
    if (!is_owed_) aim();
    return is_owed_;
}

std::optional<event::Tick> TickAlarm::take(Admission::Door door, LogIndex open) {
    const bool trickles = door == Admission::Door::ajar && !unrun_ && lane_.now >= trickle_at_;
    if ((door != Admission::Door::open && !trickles) || lane_.map->stands_still(replica_.shard())) return std::nullopt;
    is_owed_ = false;
    if (wake_at_ > replica_.time()) {
        aim();
        return std::nullopt;
    }
    wake_at_ = WallTime::max();
    unrun_ = Logged{open, lane_.now};
    return event::Tick{agenda_};
}

// A trickle of Ticks takes at most a third of the node's time, so even a far slower backup gains on it.
void TickAlarm::on_executed(LogIndex through) {
    if (!unrun_ || unrun_->entry > through) return;
    trickle_at_ = lane_.now + std::max(2 * (lane_.now - unrun_->at), lane_.tuning.lag_of_many);
    unrun_.reset();
}

}  // namespace tandem
