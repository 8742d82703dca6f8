#include "cluster/liveness/detector.hpp"

namespace tandem {
namespace {

constexpr int stalls_waited_for = 3;
constexpr int echoes_missed = 4;

}  // namespace

Duration Detector::longest_silence(Duration stall) const {
    return std::max(tuning_.silence, std::min(tuning_.heartbeat + stalls_waited_for * stall, tuning_.out_of_touch));
}

// Learning from one would only slow the detection of the next.
bool Detector::is_outage(Duration stall, Instant now) const {
    return tuning_.heartbeat + stall >= longest_silence(stalls_.longest(now)) * 3 / 2;
}

Detector::Link& Detector::link_to(BoxId box) {
    if (box >= links_.size()) links_.resize(std::size_t{box} + 1);
    return links_[box];
}

void Detector::learn_from_gap(BoxId neighbour, Instant now) {
    Link& link = link_to(neighbour);
    const Duration stall = now - link.heard - tuning_.heartbeat;
    if (link.broke || is_outage(stall, now)) return;
    link.stalls.note(stall, now);
    stalls_.note(stall, now);
}

std::optional<Instant> Detector::on_heartbeat(BoxId from, const agent_frame::Heartbeat& heartbeat, Instant now) {
    Link& link = link_to(from);
    link.their_sent = heartbeat.sent;
    link.received = link.heard = now;
    link.broke = false;
    // An echo from the future is meant for an earlier run of this machine.
    if (!heartbeat.echo || heartbeat.echo->sent > now || heartbeat.echo->sent < long_ago) return std::nullopt;
    const auto [sent, held] = *heartbeat.echo;
    if (sent > link.our_sent) {
        link.our_sent = sent;
        link.echoed = now;
    }
    // A box that has stopped hearing this one holds its echo for ever, and that must not pass for contact.
    return sent + std::clamp(held, Duration::zero(), std::min(now - sent, tuning_.heartbeat));
}

void Detector::excuse(Duration own_stall, Instant now) {
    if (!is_outage(own_stall, now)) stalls_.note(own_stall, now);
    for (Link& link : links_) {
        if (link.heard != long_ago) link.heard = std::min(now, link.heard + own_stall);
        if (link.echoed != long_ago) link.echoed = std::min(now, link.echoed + own_stall);
    }
}

std::optional<agent_frame::Echo> Detector::echo_for(BoxId box, Instant now) {
    const Link& link = link_to(box);
    if (link.received == long_ago) return std::nullopt;
    return agent_frame::Echo{link.their_sent, now - link.received};
}

Instant Detector::deadline(BoxId box, Instant now) {
    const Link& link = link_to(box);
    if (link.broke) return long_ago;
    if (link.echoed == long_ago) return far_ahead;
    // An echo waits for the other box's next heartbeat, and a delay in either direction holds it up.
    const Instant heard = std::min(link.heard, link.echoed + 2 * tuning_.heartbeat);
    return heard + longest_silence(std::max(link.stalls.longest(now), stalls_.longest(now)));
}

bool Detector::is_late(BoxId box, Instant now) {
    return now - link_to(box).echoed > echoes_missed * tuning_.heartbeat;
}

bool Detector::answers(BoxId box, Instant now) {
    return now - link_to(box).echoed < tuning_.stall;
}

}  // namespace tandem
