// Thousands of Server-Sent Events streams on one thread. Each resumes after its last record when it has to move.
//
// Given the placement, each console reads from the box of its process's primary, which saves its records a hop.
#pragma once

#include <deque>
#include <functional>

#include "bench/heartbeats.hpp"
#include "bench/placement.hpp"
#include "client/rest/output_reader.hpp"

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

    static constexpr Duration check_interval{5'000};
    [[nodiscard]] int descriptor() const { return epoll_.get(); }
    [[nodiscard]] std::size_t unattached() const { return consoles_.size() - attached_; }
    // How often a console has lost its box, and when such a one last had another.
    [[nodiscard]] std::uint64_t moves() const { return moves_; }
    [[nodiscard]] Instant last_move() const { return last_move_; }
    [[nodiscard]] const std::string& trouble() const { return heartbeats_.trouble(); }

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

    void rehouse();
    void bring_one_home();
    [[nodiscard]] std::optional<std::size_t> home_of(const Console& console) const;
    void connect(Console& console, std::size_t box);
    void disconnect(Console& console);
    void serve(Console& console, client::Socket& socket, Instant now);
    bool take_header(Console& console);
    void evict_all(std::size_t box, std::string_view why);
    void evict(Console& console, std::string_view why);

    OnEvent on_event_;
    std::string token_;
    Heartbeats heartbeats_;
    std::deque<Console> consoles_;
    std::deque<Console*> homeless_;
    std::shared_ptr<const Placement> placement_;
    std::size_t reviewed_ = 0;  // The consoles before this one have been held against the placement.
    os::Fd epoll_;
    Buffer arrived_;
    Instant next_check_;
    std::size_t attached_ = 0;
    std::uint64_t moves_ = 0;
    Instant last_move_;
};

}  // namespace tandem::bench
