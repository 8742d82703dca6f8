#include "bench/heartbeats.hpp"

#include <fmt/core.h>

namespace tandem::bench {

using namespace std::chrono_literals;

Heartbeats::Heartbeats(const Access& access, OnLoss on_loss) : on_loss_(std::move(on_loss)), token_(access.token) {
    for (client::Target& target : client::targets_of(access)) {
        boxes_.emplace_back().target = std::move(target);
        boxes_.back().place = boxes_.size() - 1;
    }
}

void Heartbeats::check(Instant now) {
    // A long gap between two checks is this thread's own stall, and accuses nobody.
    const Duration gap = std::min(now - std::exchange(checked_, now), client_heartbeat_interval);
    for (Box& box : boxes_) {
        box.silence += gap;
        listen(box, now);
    }
    leave_silent_boxes(now);
}

void Heartbeats::Box::hear(Instant now) {
    const Duration broken = std::exchange(silence, {});
    if (is_alive || broken < client::Patience::doubt_until(patience.at(now))) patience.note_silence(broken, now);
}

void Heartbeats::listen(Box& box, Instant now) {
    if (!box.heartbeat && now < box.next_attempt) return;
    if (!box.heartbeat) box.heartbeat.emplace(box.target, from_client::Hello{token_}, ClientOptions{}.silence, now);
    client::Connection& heartbeat = *box.heartbeat;
    const bool heard = heartbeat.receive(now, [](const auto&) {});
    if (heard) box.is_pinged = false;
    if (!box.is_pinged && box.silence >= client_heartbeat_interval) {
        box.is_pinged = true;
        heartbeat.ping();
    }
    heartbeat.send();
    if (heard) box.hear(now);
    if (heard && heartbeat.is_welcomed() && now >= box.shunned_until) box.is_alive = true;
    if (heartbeat.failure().empty()) return;
    leave(box, heartbeat.failure());
    box.next_attempt = now + 250ms;
    box.heartbeat.reset();
}

void Heartbeats::leave_silent_boxes(Instant now) {
    std::vector<Duration> patiences{Duration{}};
    std::size_t alive = 0;
    std::size_t on_time = 0;
    for (const Box& box : boxes_) {
        patiences.push_back(box.patience.at(now));
        alive += box.is_alive ? 1 : 0;
        on_time += box.is_alive && box.silence < client::Patience::ping_after(box.patience.at(now)) ? 1 : 0;
    }
    if (2 * on_time < alive) return;
    // What only one box has shown may be its own slowness. What two have shown is taken for the link's.
    std::ranges::nth_element(patiences, patiences.begin() + 1, std::greater());
    for (Box& box : boxes_) {
        if (!box.is_alive || box.silence < std::max(patiences[1], box.patience.at(now))) continue;
        leave(box, client::fell_silent);
        box.shunned_until = now + 2s;  // Until its consoles have other boxes, since it may be only half dead.
    }
}

void Heartbeats::leave(Box& box, std::string_view why) {
    note_trouble(box.place, why);
    if (std::exchange(box.is_alive, false)) on_loss_(box.place, why);
}

void Heartbeats::note_trouble(std::size_t box, std::string_view what) {
    trouble_ = fmt::format("{}: {}", target(box).url, what);
}

bool Heartbeats::has_choice() const {
    const auto may_answer_soon = [](const Box& box) {
        return box.next_attempt == Instant{} && box.heartbeat && !box.heartbeat->is_welcomed() &&
               box.heartbeat->silence() < ClientOptions{}.silence;
    };
    return std::ranges::none_of(boxes_, may_answer_soon) && std::ranges::any_of(boxes_, &Box::is_alive);
}

std::size_t Heartbeats::next_live_box() {
    do {
        next_box_ = (next_box_ + 1) % boxes_.size();
    } while (!boxes_[next_box_].is_alive);
    return next_box_;
}

}  // namespace tandem::bench
