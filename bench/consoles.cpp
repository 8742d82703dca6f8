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
        for (std::size_t place = 0; place < boxes_.size(); ++place) check(place, now);
        bring_one_home();
    }
    if (!homeless_.empty()) rehouse();
    std::array<epoll_event, 4096> events;  // NOLINT(cppcoreguidelines-pro-type-member-init): the kernel fills it.
    const int count = ::epoll_wait(descriptor(), events.data(), events.size(), 0);
    for (const epoll_event& event : std::span(events).first(static_cast<std::size_t>(std::max(count, 0)))) {
        Console& console = consoles_[event.data.u64];
        if (console.socket) serve(console, *console.socket);
    }
}

void Consoles::check(std::size_t place, Instant now) {
    Box& box = boxes_[place];
    if (!box.heartbeat && now < box.next_attempt) return;
    if (!box.heartbeat) box.heartbeat.emplace(box.target, from_client::Hello{token_}, ClientOptions{}.silence, now);
    client::Connection& heartbeat = *box.heartbeat;
    heartbeat.receive(now, wire::Overloaded{
                               [&](const to_client::Heartbeat&) { box.is_alive = true; },
                               [&](const to_client::Goodbye& goodbye) { heartbeat.fail(std::string(goodbye.detail)); },
                               [](const auto&) {},
                           });
    heartbeat.send();
    if (heartbeat.failure().empty()) return;
    box.next_attempt = now + 250ms;
    if (std::exchange(box.is_alive, false)) {
        box.next_attempt = now + 2s;  // Until its consoles have other boxes, since it may be only half dead.
        for (Console& console : consoles_) {
            if (console.socket && console.box == place) evict(console, heartbeat.failure());
        }
    }
    trouble_ = fmt::format("{}: {}", box.target.url, heartbeat.failure());
    box.heartbeat.reset();
}

// A few at a time, so that the thread keeps its schedule and no box's queue of new connections overflows.
void Consoles::rehouse() {
    const int most_at_once = boxes_.front().target.tls ? 4 : 32;
    // Otherwise all would crowd onto the box that happened to answer first.
    const auto is_untried = [](const Box& box) { return !box.is_alive && box.next_attempt == Instant{}; };
    if (std::ranges::any_of(boxes_, is_untried) || std::ranges::none_of(boxes_, &Box::is_alive)) return;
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

void Consoles::serve(Console& console, client::Socket& socket) {
    arrived_.clear();
    socket.receive(arrived_);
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
