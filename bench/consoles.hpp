// Thousands of Server-Sent Events streams on one thread. Each resumes after its last record when it has to move.
//
// A keepalive on every stream, frequent enough to notice a death in 200 ms, would cost more than the records do. So
// the consoles share one heartbeat from each box, as the screens of one control room could. A box is left only
// while most others are on time, since moving thousands of streams is the worst thing to do to a full link.
//
// Given the placement, each console reads from the box of its process's primary, which saves its records a hop.
#pragma once

#include <deque>
#include <functional>
#include <random>

#include "bench/placement.hpp"
#include "client/connection.hpp"
#include "client/patience.hpp"
#include "rest/output_reader.hpp"

namespace tandem::bench {

class Consoles {
public:
    // Gets every event but `alive`. `since` is when that console reached the box that it now uses.
    using OnEvent = std::function<void(std::size_t console, const rest::Event& event, Instant since)>;

    Consoles(const Access& access, OnEvent on_event);

    // Consoles are numbered from zero as they are added. Each reads from the process's first record.
    void add(std::string_view process);
    // Consoles that are not on their primary's box then go there, one at a time.
    void follow(std::shared_ptr<const Placement> placement);
    // Call when `descriptor` is readable, and at least every `check_interval`.
    void poll(Instant now);

    static constexpr Duration check_interval{10'000};
    [[nodiscard]] int descriptor() const { return epoll_.get(); }
    [[nodiscard]] std::size_t unattached() const { return consoles_.size() - attached_; }
    // How often a console has lost its box, and when such a one last had another.
    [[nodiscard]] std::uint64_t moves() const { return moves_; }
    [[nodiscard]] Instant last_move() const { return last_move_; }
    [[nodiscard]] const std::string& trouble() const { return trouble_; }

private:
    struct Console {
        std::size_t number = 0;
        std::string process;
        std::uint64_t after = 0;
        std::size_t box = 0;
        std::optional<client::Socket> socket;
        bool awaits_writable = false;
        bool is_displaced = false;
        std::optional<Instant> since;  // Empty until the response has begun.
        std::string unread;
    };

    struct Box {
        client::Target target;
        std::optional<client::Connection> heartbeat;
        client::Patience patience{ClientOptions{}.silence};
        Instant streamed;  // When one of its consoles last got any bytes.
        bool is_alive = false;
        Instant next_attempt;
        Instant shunned_until;

        [[nodiscard]] Duration silence(Instant now) const;
    };

    void listen(Box& box, Instant now);
    void leave_silent_boxes(Instant now);
    void leave(Box& box, std::string_view why);
    void rehouse();
    void bring_one_home();
    [[nodiscard]] std::optional<std::size_t> home_of(const Console& console) const;
    std::size_t next_live_box();
    void connect(Console& console, std::size_t box);
    void disconnect(Console& console);
    void serve(Console& console, client::Socket& socket, Instant now);
    bool take_header(Console& console);
    void evict(Console& console, std::string_view why);

    OnEvent on_event_;
    std::string token_;
    std::deque<Box> boxes_;
    std::deque<Console> consoles_;
    std::deque<Console*> homeless_;
    std::shared_ptr<const Placement> placement_;
    std::size_t reviewed_ = 0;  // The consoles before this one have been held against the placement.
    os::Fd epoll_;
    Buffer arrived_;
    Instant next_check_;
    std::size_t next_box_ = std::random_device{}();
    std::size_t attached_ = 0;
    std::uint64_t moves_ = 0;
    Instant last_move_;
    std::string trouble_;
};

}  // namespace tandem::bench
