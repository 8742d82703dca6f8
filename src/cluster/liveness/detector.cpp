#include "cluster/liveness/detector.hpp"

namespace tandem {
namespace {

constexpr int noise_fade = 128;  // By this fraction for each heartbeat, so that it halves in a few seconds.
constexpr int lateness_factor = 3;
constexpr int echoes_missed = 4;

Duration faded(Duration length) {
    return length - length / noise_fade;
}

}  // namespace

// One long gap may be an outage. Only lateness that comes again and again earns much patience.
void Detector::learn_lateness(Duration& known, Duration seen) const {
    known = std::clamp(seen, known, 2 * known + tuning_.heartbeat);
}

Detector::Link& Detector::link_to(BoxId box) {
    if (box >= links_.size()) links_.resize(std::size_t{box} + 1);
    return links_[box];
}

std::optional<Instant> Detector::on_heartbeat(BoxId from, const agent_frame::Heartbeat& heartbeat, Instant now) {
    Link& link = link_to(from);
    learn_noise(link, now - link.heard);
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

// A much longer gap was an outage. Learning from it would only slow the detection of the next.
void Detector::learn_noise(Link& link, Duration gap) const {
    link.noise = faded(link.noise);
    learn_lateness(link.lateness, gap - tuning_.heartbeat);
    if (gap < tuning_.silence * 3 / 2) link.noise = std::max(link.noise, gap);
}

void Detector::excuse(Duration own_stall, Instant now) {
    learn_lateness(own_lateness_, own_stall);
    for (Link& link : links_) {
        if (link.heard != long_ago) link.heard = std::min(now, link.heard + own_stall);
        if (link.echoed != long_ago) link.echoed = std::min(now, link.echoed + own_stall);
    }
}

void Detector::weigh_lateness(const std::vector<BoxId>& neighbours) {
    own_lateness_ = faded(own_lateness_);
    std::vector<Duration> of_links;
    for (const BoxId box : neighbours) {
        Link& link = link_to(box);
        link.lateness = faded(link.lateness);
        of_links.push_back(link.lateness);
    }
    std::ranges::sort(of_links, std::greater<>{});
    const Duration of_sound_link = of_links.size() > faulty_at_once ? of_links[faulty_at_once] : Duration{};
    const Duration lateness = std::max(own_lateness_, of_sound_link);
    common_limit_ = std::min(tuning_.heartbeat + lateness_factor * lateness, tuning_.out_of_touch);
}

std::optional<agent_frame::Echo> Detector::echo_for(BoxId box, Instant now) {
    const Link& link = link_to(box);
    if (link.received == long_ago) return std::nullopt;
    return agent_frame::Echo{link.their_sent, now - link.received};
}

Instant Detector::deadline(BoxId box) {
    const Link& link = link_to(box);
    if (link.broke) return long_ago;
    if (link.echoed == long_ago) return far_ahead;
    // An echo waits for the other box's next heartbeat, and a delay in either direction holds it up.
    const Instant heard = std::min(link.heard, link.echoed + 2 * tuning_.heartbeat);
    return heard + std::max({tuning_.silence, link.noise * 4 / 3, common_limit_});
}

bool Detector::is_late(BoxId box, Instant now) {
    return now - link_to(box).echoed > echoes_missed * tuning_.heartbeat;
}

bool Detector::answers(BoxId box, Instant now) {
    return now - link_to(box).echoed < tuning_.stall;
}

}  // namespace tandem
