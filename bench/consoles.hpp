// Thousands of Server-Sent Events streams on one thread. Each resumes after its last record when it has to move.
//
// A keepalive on every stream, frequent enough to notice a death in 200 ms, would cost more than the records do. So
// the consoles share one heartbeat from each box, as the screens of one control room could.
#pragma once

#include <deque>
#include <functional>
#include <random>

#include "client/connection.hpp"
#include "rest/output_reader.hpp"

namespace tandem::bench {

class Consoles {
public:
    // Gets every event but `alive`. `since` is when that console reached the box that it now uses.
    using OnEvent = std::function<void(std::size_t console, const rest::Event& event, Instant since)>;

    Consoles(const Access& access, OnEvent on_event);

    // Consoles are numbered from zero as they are added. Each reads from the process's first record.
    void add(std::string_view process);
    // Call when `descriptor` is readable, and at least every `check_interval`.
    void poll(Instant now);

    static constexpr Duration check_interval{10'000};
    [[nodiscard]] int descriptor() const { return epoll_.get(); }
    [[nodiscard]] std::size_t unattached() const { return consoles_.size() - attached_; }
    [[nodiscard]] std::uint64_t moves() const { return moves_; }
    [[nodiscard]] const std::string& trouble() const { return trouble_; }

private:
    struct Console {
        std::size_t number = 0;
        std::string path;
        std::uint64_t after = 0;
        std::size_t box = 0;
        std::optional<client::Socket> socket;
        bool awaits_writable = false;
        std::optional<Instant> since;  // Empty until the response has begun.
        std::string unread;
    };

    struct Box {
        client::Target target;
        std::optional<client::Connection> heartbeat;
        bool is_alive = false;
        Instant next_attempt;
    };

    void check(std::size_t place, Instant now);
    void rehouse();
    void connect(Console& console, std::size_t box);
    void serve(Console& console, client::Socket& socket);
    bool take_header(Console& console);
    void evict(Console& console, std::string_view why);

    OnEvent on_event_;
    std::string token_;
    std::deque<Box> boxes_;
    std::deque<Console> consoles_;
    std::deque<Console*> homeless_;
    os::Fd epoll_;
    Buffer arrived_;
    Instant next_check_;
    std::size_t next_box_ = std::random_device{}();
    std::size_t attached_ = 0;
    std::uint64_t moves_ = 0;
    std::string trouble_;
};

}  // namespace tandem::bench
