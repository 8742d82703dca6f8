#include "bench/consoles.hpp"

#include <fmt/core.h>
#include <sys/epoll.h>

#include "base/os/error.hpp"

namespace tandem::bench {

Consoles::Consoles(const Access& access, OnEvent on_event)
    : on_event_(std::move(on_event)),
      token_(access.token),
      heartbeats_(access, [this](std::size_t box, std::string_view why) { evict_all(box, why); }),
      epoll_(os::checked(::epoll_create1(EPOLL_CLOEXEC), "cannot create an epoll")) {}

void Consoles::add(std::string_view process) {
    homeless_.push_back(&consoles_.emplace_back(Console{.number = consoles_.size(), .process = std::string(process)}));
}

void Consoles::follow(std::shared_ptr<const Placement> placement) {
    if (placement != placement_) reviewed_ = 0;
    placement_ = std::move(placement);
}

void Consoles::poll(Instant now) {
    if (consoles_.empty()) return;
    std::array<epoll_event, 4096> events;  // NOLINT(cppcoreguidelines-pro-type-member-init): the kernel fills it.
    const int count = ::epoll_wait(descriptor(), events.data(), events.size(), 0);
    for (const epoll_event& event : std::span(events).first(static_cast<std::size_t>(std::max(count, 0)))) {
        Console& console = consoles_[event.data.u64];
        if (console.socket) serve(console, *console.socket, now);
    }
    if (now >= next_check_) {
        next_check_ = now + check_interval;
        heartbeats_.check(now);
        bring_one_home();
    }
    if (!homeless_.empty()) rehouse();
}

// A few at a time, so that the thread keeps its schedule and no box's queue of new connections overflows.
void Consoles::rehouse() {
    const int most_at_once = heartbeats_.target(0).tls ? 4 : 32;
    if (!heartbeats_.has_choice()) return;
    for (int count = 0; count < most_at_once && !homeless_.empty(); ++count) {
        Console& console = *homeless_.front();
        homeless_.pop_front();
        // A dead box's backups are few, and have enough to do without taking in all its consoles.
        const std::optional<std::size_t> home = console.is_displaced ? std::nullopt : home_of(console);
        connect(console, home ? *home : heartbeats_.next_live_box());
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
    if (holders.empty() || !heartbeats_.is_alive(holders.front())) return std::nullopt;
    return holders.front();
}

void Consoles::connect(Console& console, std::size_t box) {
    const client::Target& target = heartbeats_.target(box);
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
    if (socket.receive(arrived_)) heartbeats_.note_bytes(console.box, now);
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

void Consoles::evict_all(std::size_t box, std::string_view why) {
    for (Console& console : consoles_) {
        if (console.socket && console.box == box) evict(console, why);
    }
}

void Consoles::evict(Console& console, std::string_view why) {
    heartbeats_.note_trouble(console.box, why);
    if (console.since) ++moves_;
    console.is_displaced = true;
    disconnect(console);
    homeless_.push_back(&console);
}

}  // namespace tandem::bench
