#include "replication/peer_watch.hpp"

#include "base/multiples.hpp"

namespace tandem {
namespace {

using namespace std::chrono_literals;

constexpr Duration idle_after = 1s;
constexpr int heartbeats_for_an_answer = 3;     // A relay waits so long for a packet that can take its answer along.
constexpr Duration unused_relay_interval = 4s;  // Keeps the link open, and shows a cut before a frame meets it.
constexpr Duration stranger_interval = 400ms;   // Between heartbeats to a lane that is not watched.
constexpr Duration time_to_connect = 300ms;
constexpr Duration longest_patience = 1s;
constexpr Duration patience_with_a_live_box = 1s;
constexpr Duration quiet_ping_interval = 5s;  // Keeps the link open, so that a ping that matters needs no handshake.
constexpr int lateness_fade = 128;            // By this fraction in each sweep, so that it halves in two seconds.
constexpr Duration stall_memory = 4s;
constexpr Duration greatest_distance = 100ms;
constexpr Duration longest_stall_waited_out = 300ms;  // A longer one costs clients more than a take-over does.
constexpr Duration longest_queue = 500ms;
constexpr int delay_for_each_stall = 3;  // A link that moves may be so many times later than one that stands.

}  // namespace

PeerWatch::Peer& PeerWatch::of(Endpoint endpoint) {
    Peer& peer = peers_[std::size_t{endpoint.box} * lanes_ + endpoint.lane];
    peer.endpoint = endpoint;
    return peer;
}

void PeerWatch::follow(const Map& map, std::vector<Endpoint> partners, Instant now) {
    lanes_ = map.lanes;
    map_version_ = map.version;
    peers_.resize(std::max(peers_.size(), map.boxes.size() * lanes_));
    watch(partners_, std::move(partners), &Peer::is_partner, now);
    follow_zones(map);
    // A primary waits to hear that its members have this map.
    for (const Endpoint endpoint : partners_) of(endpoint).sent_at = of(endpoint).heartbeat_at = {};
}

void PeerWatch::follow_zones(const Map& map) {
    for (Zone& zone : zones_) zone.partners = 0;
    for (const Endpoint endpoint : partners_) {
        const std::string& name = map.boxes[endpoint.box].zone;
        Peer& peer = of(endpoint);
        peer.is_in_another_zone = name != map.boxes[self_.box].zone;
        peer.zone = static_cast<std::size_t>(std::ranges::find(zones_, name, &Zone::name) - zones_.begin());
        if (peer.zone == zones_.size()) zones_.push_back({.name = name, .patience = tuning_.least_patience});
        ++zones_[peer.zone].partners;
    }
}

void PeerWatch::watch_relays(std::vector<Endpoint> relays, Instant now) {
    watch(relays_, std::move(relays), &Peer::is_relay, now);
}

void PeerWatch::watch(std::vector<Endpoint>& list, std::vector<Endpoint> fresh, bool Peer::*is_listed, Instant now) {
    for (const Endpoint endpoint : fresh) {
        Peer& peer = of(endpoint);
        if (peer.*is_listed || peer.is_partner) continue;
        peer.*is_listed = true;
        peer.heard_at = peer.echoed = now;
        peer.sent_at = peer.heartbeat_at = {};
        peer.gap = time_to_connect;
        peer.told_gap = gap_to(peer, now);
        peer.stalled_lately = peer.absence = peer.queue = {};
        peer.owes = false;
    }
    for (const Endpoint endpoint : std::exchange(list, std::move(fresh))) of(endpoint).*is_listed = false;
    for (const Endpoint endpoint : list) of(endpoint).*is_listed = true;
    watched_ = partners_;
    std::ranges::copy_if(relays_, std::back_inserter(watched_), [&](Endpoint relay) { return !of(relay).is_partner; });
}

void PeerWatch::excuse(Duration own_stall, Instant now) {
    // Its partners learn patience from this stall. It would otherwise be the only one to depose the next that stalls.
    if (is_worth_waiting_out(own_stall)) absences_.note(own_stall, now);
    for (Peer& peer : peers_) {
        for (Instant* time : {&peer.heard_at, &peer.echoed, &peer.asked_at}) *time = std::min(now, *time + own_stall);
        if (peer.is_partner && ports_.answered_ping(peer.endpoint.box) < peer.unanswered_since)
            peer.unanswered_since = std::min(now, peer.unanswered_since + own_stall);
    }
}

void PeerWatch::on_relaying(Endpoint to, Instant now) {
    Peer& peer = of(to);
    if (!peer.is_only_a_relay()) return;
    if (!std::exchange(peer.owes, true)) peer.asked_at = now;
    peer.carried_at = peer.heartbeat_at = now;
}

void PeerWatch::on_packet(Endpoint from, Instant now) {
    Peer& peer = of(from);
    // One long gap may be an outage. Only lateness that comes again and again earns much patience.
    const Duration late = now - std::exchange(peer.heard_at, now) - peer.gap;
    if (peer.is_partner) peer.lateness = std::clamp(late, peer.lateness, 2 * peer.lateness + tuning_.heartbeat);
}

std::optional<peer::Heartbeat> PeerWatch::on(Endpoint from, const peer::Heartbeat& heartbeat, Instant now) {
    Peer& peer = of(from);
    peer.their_stamp = heartbeat.stamp;
    peer.map_version = heartbeat.map_version;
    // An echo from the future is meant for an earlier run of this machine.
    if (heartbeat.echo <= now) take_echo(peer, heartbeat.echo, now);
    if (heartbeat.gap == Duration{}) {
        if (peer.is_only_a_relay()) peer.gap = std::min(peer.gap, relay_gap());  // The link is open by now.
        return std::nullopt;
    }
    // While it was idle it echoed seldom, and that is not to count against it now that it has work.
    if (heartbeat.gap < peer.gap) peer.echoed = std::min(now, peer.echoed + (peer.gap - heartbeat.gap));
    peer.gap = heartbeat.gap;
    if (peer.is_only_a_relay())
        peer.answer_at = std::min(peer.answer_at, now + heartbeats_for_an_answer * tuning_.heartbeat);
    if (peer.is_watched()) return std::nullopt;
    return peer::Heartbeat{now, peer.their_stamp, {}, map_version_};
}

void PeerWatch::take_echo(Peer& peer, Instant echo, Instant now) {
    const bool is_news = echo > peer.echoed;
    peer.echoed = std::max(peer.echoed, echo);
    if (is_news && peer.is_in_another_zone)
        peer.quickest_echo = std::min(peer.quickest_echo.value_or(greatest_distance), now - echo);
    if (peer.is_partner) {
        // An echo waits for a heartbeat at each end. What it takes beyond that is the link's delay.
        const Duration waits =
            2 * std::max(peer.gap, tuning_.heartbeat) + 2 * std::max(peer.told_gap, tuning_.heartbeat);
        if (!is_news) return;
        peer.lateness = std::clamp((now - echo - waits) / 2, peer.lateness, 2 * peer.lateness + tuning_.heartbeat);
        peer.queue = std::clamp(now - echo - echo_waits(peer), Duration{}, longest_queue);
    } else if (!peer.is_relay) {
        peer.owes = peer.owes && echo < peer.asked_at - stranger_interval / 2;
    } else if (echo < peer.carried_at) {
        if (is_news) peer.asked_at = std::max(peer.asked_at, peer.carried_at);
    } else if (std::exchange(peer.owes, false)) {
        peer.heartbeat_at = next_multiple(now + unused_relay_interval, tuning_.sweep_interval);
    }
}

bool PeerWatch::has_work(Instant now) const {
    return now - worked_at_ < idle_after;
}

// Only a lane whose primaries have work must be missed quickly. Its partners answer at a middle pace, which soon shows
// a cut in one direction, and which does not make their own partners hurry in turn.
Duration PeerWatch::gap_to(const Peer& peer, Instant now) const {
    if (!peer.is_partner) return peer.is_relay ? relay_gap() : stranger_interval;
    if (has_work(now)) return beat_ == Duration{} ? tuning_.heartbeat : beat_;
    const Duration middle = tuning_.idle_heartbeat / 2;
    return std::max(beat_, peer.gap < middle ? middle : tuning_.idle_heartbeat);
}

// Within this time a question to a relay is answered, if neither lane is late.
Duration PeerWatch::relay_gap() const {
    return heartbeats_for_an_answer * tuning_.heartbeat + std::max(tuning_.heartbeat, 2 * beat_);
}

std::optional<peer::Heartbeat> PeerWatch::on_sending(Endpoint to, Instant now) {
    Peer& peer = of(to);
    peer.sent_at = now;
    if (peer.is_only_a_relay()) return heartbeat_for_relay(peer, now);
    if (now < peer.heartbeat_at) return std::nullopt;
    peer.heartbeat_at = now + (peer.is_partner ? tuning_.heartbeat : stranger_interval);
    if (!peer.is_partner && !std::exchange(peer.owes, true)) peer.asked_at = now;
    const Duration before = std::exchange(peer.told_gap, gap_to(peer, now));
    if (peer.told_gap < before) peer.echoed = std::min(now, peer.echoed + (before - peer.told_gap));
    return peer::Heartbeat{now, peer.their_stamp, peer.told_gap, map_version_};
}

// A question is repeated until it is answered. An answer asks for nothing, so the exchange ends with the traffic.
std::optional<peer::Heartbeat> PeerWatch::heartbeat_for_relay(Peer& peer, Instant now) {
    const bool owes_an_answer = std::exchange(peer.answer_at, Instant::max()) != Instant::max();
    if (now < peer.heartbeat_at) {
        if (!owes_an_answer) return std::nullopt;
        return peer::Heartbeat{now, peer.their_stamp, {}, map_version_};
    }
    if (!std::exchange(peer.owes, true)) peer.asked_at = peer.carried_at = now;
    peer.told_gap = relay_gap();
    peer.heartbeat_at = now + peer.told_gap;
    return peer::Heartbeat{now, peer.their_stamp, peer.told_gap, map_version_};
}

Instant PeerWatch::packet_due(const Peer& peer) const {
    if (!peer.is_partner) return std::min(peer.heartbeat_at, peer.answer_at);
    // A little early on the beat, or a step that comes a moment sooner than in the last beat would miss it.
    const Instant due = peer.sent_at + peer.told_gap - beat_ / 8;
    // A slow heartbeat leaves a little early, with a sweep, for which the lane wakes anyway.
    const Duration sweep = tuning_.sweep_interval;
    return peer.told_gap < 2 * sweep ? due : last_multiple(due, sweep);
}

std::vector<Endpoint> PeerWatch::owed_a_packet(Instant now) {
    std::vector<Endpoint> owed;
    for (const Endpoint endpoint : watched_) {
        Peer& peer = of(endpoint);
        if (peer.is_partner) {
            ping_if_due(peer, now);
            if (now < packet_due(peer) && peer.told_gap == gap_to(peer, now)) continue;
            peer.heartbeat_at = now;
        } else if (now < packet_due(peer)) {
            continue;
        }
        owed.push_back(endpoint);
    }
    // Repeated quickly, so that a few lost heartbeats do not pass for a cut.
    for (const Endpoint endpoint : std::exchange(overdue_, {})) {
        Peer& peer = of(endpoint);
        const Instant asked_again = peer.heartbeat_at - stranger_interval;
        if (!peer.owes || now - peer.asked_at < stranger_interval || now - asked_again < stranger_interval / 4)
            continue;
        peer.heartbeat_at = now;
        owed.push_back(endpoint);
    }
    return owed;
}

Duration PeerWatch::echo_waits(const Peer& peer) const {
    return 2 * tuning_.heartbeat + peer.gap + peer.told_gap + peer.distance();
}

Instant PeerWatch::deadline(const Peer& peer, Duration patience) const {
    if (!peer.is_only_a_relay())
        return std::min(peer.heard_at + peer.gap + patience, peer.echoed + echo_waits(peer) + 2 * patience);
    if (!peer.owes) return Instant::max();
    return std::min(std::max(peer.heard_at, peer.asked_at) + peer.gap + patience,
                    peer.asked_at + echo_waits(peer) + 2 * patience);
}

// A partner whose echoes keep coming is not deaf, though they wait in a full link.
Instant PeerWatch::suspected_at(const Peer& peer, Duration patience) const {
    return std::min(peer.heard_at + peer.gap + patience, peer.echoed + peer.queue + echo_waits(peer) + 2 * patience);
}

Instant PeerWatch::next_ping(const Peer& peer) const {
    const Duration late = std::min(patience_ / 4, tuning_.least_patience);
    return std::clamp(suspected_at(peer, late), peer.pinged_at + tuning_.heartbeat,
                      peer.pinged_at + quiet_ping_interval);
}

void PeerWatch::ping_if_due(Peer& peer, Instant now) {
    if (now < next_ping(peer)) return;
    if (ports_.answered_ping(peer.endpoint.box) >= peer.unanswered_since) peer.unanswered_since = now;
    ports_.ping(peer.endpoint.box, peer.pinged_at = now);
}

Instant PeerWatch::missed_at(const Peer& peer, Duration patience) const {
    const Instant even_if_alive = suspected_at(peer, patience) + patience_with_a_live_box;
    if (ports_.answered_ping(peer.endpoint.box) >= peer.unanswered_since) return even_if_alive;
    return std::clamp(peer.unanswered_since + patience * 3 / 4, suspected_at(peer, patience), even_if_alive);
}

Instant PeerWatch::next_due(Instant now) const {
    Instant due = Instant::max();
    for (const Endpoint endpoint : watched_) {
        const Peer& peer = of(endpoint.box);
        due = std::min(due, packet_due(peer));
        if (!peer.is_partner) continue;
        due = std::min(due, next_ping(peer));
        for (const Duration patience : {std::max(patience_, peer.patience), zones_[peer.zone].patience}) {
            if (const Instant missed = missed_at(peer, patience); missed > now) due = std::min(due, missed);
        }
    }
    return due;
}

// Scaled as in `missed_at`, since the first ping leaves only once a packet is late.
Duration PeerWatch::unanswered_for(const Peer& peer, Instant now) const {
    if (ports_.answered_ping(peer.endpoint.box) >= peer.unanswered_since) return {};
    return (now - peer.unanswered_since) * 4 / 3;
}

// About the greatest patience with which it would be missed.
Duration PeerWatch::absence_of(const Peer& peer, Instant now) const {
    const Duration late = now - suspected_at(peer, {});
    if (late <= Duration{}) return {};
    return std::min(std::max(now - peer.heard_at - peer.gap, late / 2), unanswered_for(peer, now));
}

// Follows a stall from turn to turn. Once it is over, returns its length if that is one to learn from.
std::optional<Duration> PeerWatch::ended_stall(Duration& longest, Duration current) const {
    longest = std::max(longest, current);
    if (current > Duration{}) return std::nullopt;
    const Duration length = std::exchange(longest, Duration{});
    return is_worth_waiting_out(length) ? std::optional(length) : std::nullopt;
}

bool PeerWatch::is_worth_waiting_out(Duration stall) const {
    return stall >= tuning_.least_patience && stall <= longest_stall_waited_out;
}

void PeerWatch::look_at_partners(Instant now) {
    for (const Endpoint endpoint : partners_) {
        Peer& peer = of(endpoint);
        if (const auto length = ended_stall(peer.absence, absence_of(peer, now))) {
            peer.absences.note(*length, now);
            absences_.note(*length, now);
        }
    }
    if (zones_.size() > 1) look_at_zones(now);
}

void PeerWatch::look_at_zones(Instant now) {
    for (Zone& zone : zones_) zone.silence = zone.partners > 1 ? Duration::max() : Duration{};
    bool hears_any = false;
    for (const Endpoint endpoint : partners_) {
        const Peer& peer = of(endpoint);
        const Duration silence = now - peer.heard_at - peer.gap;
        Duration& of_zone = zones_[peer.zone].silence;
        of_zone = silence <= Duration{} ? Duration{} : std::min({of_zone, silence, unanswered_for(peer, now)});
        hears_any = hears_any || silence < tuning_.least_patience;
    }
    for (Zone& zone : zones_) {
        if (!hears_any) zone.silence = {};
        if (const auto length = ended_stall(zone.longest_silence, zone.silence)) zone.silences.note(*length, now);
    }
}

// Boxes stall one by one, so a zone's silence is evidence that one box's is not.
Duration PeerWatch::patience_with(BoxId box, int factor) const {
    const Peer& peer = of(box);
    const Duration patience = factor * std::max(patience_, peer.patience);
    if (!peer.is_partner) return patience;
    const Zone& zone = zones_[peer.zone];
    return zone.silence >= zone.patience ? std::min(patience, zone.patience) : patience;
}

bool PeerWatch::misses(BoxId box, Instant now, Duration patience) const {
    if (box == self_.box) return false;
    const Peer& peer = of(box);
    return !peer.is_partner || (now >= suspected_at(peer, patience) && now >= missed_at(peer, patience));
}

bool PeerWatch::is_late(BoxId box, Instant now, Duration patience) const {
    return now >= deadline(of(box), patience);
}

bool PeerWatch::has_lost_touch_with(BoxId box, std::string_view zone, Instant now) const {
    if (of(box).is_partner) return misses(box, now);
    const auto known = std::ranges::find(zones_, zone, &Zone::name);
    return known != zones_.end() && known->silence >= known->patience;
}

bool PeerWatch::misses_any(Instant now) const {
    return std::ranges::any_of(partners_, [&](Endpoint partner) { return misses(partner.box, now); });
}

void PeerWatch::sweep(const Map& map, Instant now) {
    has_stalled_link_ = false;
    for (Peer& peer : peers_) {
        peer.lateness -= peer.lateness / lateness_fade;
        const Duration delay = delay_of(peer, now);
        peer.loses_packets = delay >= tuning_.heartbeat && ports_.is_losing_packets(peer.endpoint);
        peer.stalled_lately -= peer.stalled_lately * tuning_.sweep_interval.count() / stall_memory.count();
        if (peer.loses_packets && delay > LaneReport::worth_reporting) peer.stalled_lately += tuning_.sweep_interval;
        const bool serves = map.boxes[peer.endpoint.box].serves();
        peer.owes = peer.owes && serves;
        if (!serves || !map.boxes[self_.box].serves()) peer.stalled_lately = {};
        has_stalled_link_ = has_stalled_link_ || peer.stalled_lately > LaneReport::worth_reporting;
        if (peer.owes && !peer.is_watched()) overdue_.push_back(peer.endpoint);
    }
    weigh_patience(now);
}

// For lanes that are late while their boxes answer, the middle partner decides, so that a sick one earns no patience.
void PeerWatch::weigh_patience(Instant now) {
    if (partners_.empty()) return;
    std::vector<Duration> latenesses;
    for (const Endpoint endpoint : partners_) {
        Peer& peer = of(endpoint);
        latenesses.push_back(peer.lateness);
        peer.patience = 2 * std::max(peer.absences.longest(now), absences_.longest(now));
    }
    const auto middle = latenesses.begin() + (std::ssize(latenesses) - 1) / 2;
    std::ranges::nth_element(latenesses, middle);
    patience_ = std::clamp(2 * *middle, tuning_.least_patience, longest_patience);
    for (Zone& zone : zones_)
        zone.patience = std::max({tuning_.least_patience, patience_ / 4, 2 * zone.silences.longest(now)});
}

// A lost zone has up to half of the partners.
Duration PeerWatch::delay_of_most_links(const Map& map, Instant now) const {
    std::vector<Duration> delays;
    for (const Endpoint partner : partners_) {
        if (map.boxes[partner.box].serves()) delays.push_back(delay_of(of(partner.box), now));
    }
    if (delays.empty()) return {};
    const auto third = delays.begin() + (std::ssize(delays) - 1) / 3;
    std::ranges::nth_element(delays, third);
    return std::max(*third, Duration{});
}

Duration PeerWatch::delay_of(const Peer& peer, Instant now) const {
    if (peer.is_watched()) return now - deadline(peer, {});
    return peer.owes ? now - peer.asked_at : Duration{};
}

// A link that is only full goes on bringing packets, and loses none for long. Taking a box down would fill it further.
Duration PeerWatch::stall_of(const Peer& peer, Instant now) const {
    const Duration delay = delay_of(peer, now);
    if (peer.loses_packets) return delay;
    return std::max(std::min(delay, now - peer.heard_at), delay / delay_for_each_stall);
}

// Losses add up, or a link that passes a heartbeat now and then, and nothing else, would never be reported.
// Between stalls a link is reported as briefly as can be, which takes no box down but shows which has most such links.
void PeerWatch::add_to(LaneReport& report, Instant now) const {
    for (const Peer& peer : peers_) {
        if (const Duration length = stall_of(peer, now); length > LaneReport::worth_reporting) {
            note_stall(report.stalls, peer.endpoint.box, std::max(length, peer.stalled_lately));
        } else if (peer.stalled_lately > LaneReport::worth_reporting) {
            note_stall(report.stalls, peer.endpoint.box, LaneReport::worth_reporting + 1ms);
        }
    }
}

}  // namespace tandem
