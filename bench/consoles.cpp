#include "bench/consoles.hpp"

#include <fmt/core.h>
#include <sys/epoll.h>

#include "os/error.hpp"

namespace tandem::bench {

using namespace std::chrono_literals;

Consoles::Consoles(const Access& access, OnEvent on_event)
    : on_event_(std::move(on_event)),
      token_(access.token),
      epoll_(os::checked(::epoll_create1(EPOLL_CLOEXEC), "cannot create an epoll")) {
    for (client::Target& target : client::targets_of(access)) boxes_.emplace_back().target = std::move(target);
}

void Consoles::add(std::string_view process) {
    homeless_.push_back(&consoles_.emplace_back(Console{.number = consoles_.size(), .process = std::string(process)}));
}

void Consoles::follow(std::shared_ptr<const Placement> placement) {
    if (placement != placement_) reviewed_ = 0;
    placement_ = std::move(placement);
}

void Consoles::poll(Instant now) {
    if (consoles_.empty()) return;
    if (now >= next_check_) {
        next_check_ = now + check_interval;
        for (Box& box : boxes_) listen(box, now);
        leave_silent_boxes(now);
        bring_one_home();
    }
    if (!homeless_.empty()) rehouse();
    std::array<epoll_event, 4096> events;  // NOLINT(cppcoreguidelines-pro-type-member-init): the kernel fills it.
    const int count = ::epoll_wait(descriptor(), events.data(), events.size(), 0);
    for (const epoll_event& event : std::span(events).first(static_cast<std::size_t>(std::max(count, 0)))) {
        Console& console = consoles_[event.data.u64];
        if (console.socket) serve(console, *console.socket, now);
    }
}

Duration Consoles::Box::silence(Instant now) const {
    return std::min(heartbeat ? heartbeat->silence() : Duration::max(), now - streamed);
}

void Consoles::listen(Box& box, Instant now) {
    if (!box.heartbeat && now < box.next_attempt) return;
    if (!box.heartbeat) box.heartbeat.emplace(box.target, from_client::Hello{token_}, ClientOptions{}.silence, now);
    client::Connection& heartbeat = *box.heartbeat;
    const bool heard = heartbeat.receive(now, [](const auto&) {});
    heartbeat.send();
    box.patience.note_silence(heartbeat.take_broken_silence(), now);
    if (heard && heartbeat.is_welcomed() && now >= box.shunned_until) box.is_alive = true;
    if (heartbeat.failure().empty()) return;
    leave(box, heartbeat.failure());
    box.next_attempt = now + 250ms;
    box.heartbeat.reset();
}

void Consoles::leave_silent_boxes(Instant now) {
    std::vector<Duration> patiences{Duration{}};
    std::size_t alive = 0;
    std::size_t on_time = 0;
    for (const Box& box : boxes_) {
        patiences.push_back(box.patience.at(now));
        alive += box.is_alive ? 1 : 0;
        on_time += box.is_alive && box.silence(now) < 2 * client_heartbeat_interval ? 1 : 0;
    }
    if (2 * on_time < alive) return;
    // What only one box has shown may be its own slowness. What two have shown is taken for the link's.
    std::ranges::nth_element(patiences, patiences.begin() + 1, std::greater());
    for (Box& box : boxes_) {
        if (!box.is_alive || box.silence(now) < std::max(patiences[1], box.patience.at(now))) continue;
        leave(box, "it fell silent");
        box.shunned_until = now + 2s;  // Until its consoles have other boxes, since it may be only half dead.
    }
}

void Consoles::leave(Box& box, std::string_view why) {
    trouble_ = fmt::format("{}: {}", box.target.url, why);
    if (!std::exchange(box.is_alive, false)) return;
    for (Console& console : consoles_) {
        if (console.socket && &boxes_[console.box] == &box) evict(console, why);
    }
}

// A few at a time, so that the thread keeps its schedule and no box's queue of new connections overflows.
void Consoles::rehouse() {
    const int most_at_once = boxes_.front().target.tls ? 4 : 32;
    // Otherwise all would crowd onto the box that happened to answer first.
    const auto may_answer_soon = [](const Box& box) {
        return box.next_attempt == Instant{} && box.heartbeat && !box.heartbeat->is_welcomed() &&
               box.heartbeat->silence() < ClientOptions{}.silence;
    };
    if (std::ranges::any_of(boxes_, may_answer_soon) || std::ranges::none_of(boxes_, &Box::is_alive)) return;
    for (int count = 0; count < most_at_once && !homeless_.empty(); ++count) {
        Console& console = *homeless_.front();
        homeless_.pop_front();
        // A dead box's backups are few, and have enough to do without taking in all its consoles.
        const std::optional<std::size_t> home = console.is_displaced ? std::nullopt : home_of(console);
        connect(console, home ? *home : next_live_box());
    }
}

void Consoles::bring_one_home() {
    while (placement_ && reviewed_ < consoles_.size()) {
        Console& console = consoles_[reviewed_++];
        const std::optional<std::size_t> home = home_of(console);
        if (!console.since || !home || home == console.box) continue;
        disconnect(console);
        return connect(console, *home);
    }
}

std::optional<std::size_t> Consoles::home_of(const Console& console) const {
    if (!placement_) return std::nullopt;
    const Placement::Holders& holders = placement_->holders_of(console.process);
    if (holders.empty() || holders.front() >= boxes_.size() || !boxes_[holders.front()].is_alive) return std::nullopt;
    return holders.front();
}

std::size_t Consoles::next_live_box() {
    do {
        next_box_ = (next_box_ + 1) % boxes_.size();
    } while (!boxes_[next_box_].is_alive);
    return next_box_;
}

void Consoles::connect(Console& console, std::size_t box) {
    const client::Target& target = boxes_[box].target;
    client::Socket& socket = console.socket.emplace(target);
    console.box = box;
    if (!socket.failure().empty()) return evict(console, socket.failure());
    socket.outgoing().append(
        fmt::format("GET {}/output?after={}&keepalive=15000 HTTP/1.0\r\nHost: {}\r\nAuthorization: Bearer {}\r\n\r\n",
                    rest::process_path(console.process), console.after, target.host, token_));
    console.awaits_writable = true;
    epoll_event event{.events = EPOLLIN | EPOLLOUT, .data = {.u64 = console.number}};
    os::checked(::epoll_ctl(descriptor(), EPOLL_CTL_ADD, socket.fd(), &event), "cannot watch a console");
}

void Consoles::serve(Console& console, client::Socket& socket, Instant now) {
    arrived_.clear();
    if (socket.receive(arrived_)) boxes_[console.box].streamed = now;
    console.unread += arrived_.view();
    if (!console.since) {
        socket.send();
        if (const bool blocked = socket.is_blocked(); std::exchange(console.awaits_writable, blocked) != blocked) {
            epoll_event event{.events = blocked ? EPOLLIN | EPOLLOUT : EPOLLIN, .data = {.u64 = console.number}};
            os::checked(::epoll_ctl(descriptor(), EPOLL_CTL_MOD, socket.fd(), &event), "cannot watch a console");
        }
        if (!take_header(console)) return evict(console, console.unread.substr(0, console.unread.find('\r')));
    }
    while (console.since) {
        const std::optional<rest::Event> event = rest::take_event(console.unread);
        if (!event) break;
        if (event->name == "alive" || event->data.empty()) continue;
        console.after = event->id.value_or(console.after);
        on_event_(console.number, *event, *console.since);
    }
    if (!socket.failure().empty()) evict(console, socket.failure());
}

// False if the box turned the request down.
bool Consoles::take_header(Console& console) {
    constexpr std::string_view blank_line = "\r\n\r\n";
    const std::size_t end = console.unread.find(blank_line);
    if (end == std::string::npos) return true;
    if (console.unread.find(" 200 ") != std::string_view("HTTP/1.0").size()) return false;
    console.unread.erase(0, end + blank_line.size());
    console.since = steady_now();
    if (std::exchange(console.is_displaced, false)) last_move_ = *console.since;
    ++attached_;
    return true;
}

void Consoles::disconnect(Console& console) {
    if (std::exchange(console.since, std::nullopt)) --attached_;
    console.socket.reset();
    console.unread.clear();
}

void Consoles::evict(Console& console, std::string_view why) {
    trouble_ = fmt::format("{}: {}", boxes_[console.box].target.url, why);
    if (console.since) ++moves_;
    console.is_displaced = true;
    disconnect(console);
    homeless_.push_back(&console);
}

}  // namespace tandem::bench
