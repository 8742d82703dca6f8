// The listener's thread, as `Links` sees it. Every call is safe from any thread.
#pragma once

#include <array>
#include <atomic>
#include <limits>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <variant>

#include "base/os/mailbox.hpp"
#include "io/net/connection.hpp"
#include "io/net/links.hpp"

namespace tandem::net {

// For the thread of one `Links`: a new connection, a fault, or a packet from a lane of the same box.
struct Notice {
    Endpoint peer;
    std::variant<std::unique_ptr<Connection>, LinkFault, std::string> what;
};
struct Inbox : os::Mailbox<Notice> {
    std::atomic<std::size_t> packet_bytes = 0;  // Senders add to it, and drop their packets if it is too large.
};

// Which of this box's `Links`.
struct Line {
    Service service{};
    LaneId lane = 0;
    friend auto operator<=>(const Line&, const Line&) = default;
};

class Switchboard {
public:
    explicit Switchboard(const BoxConfig& config);
    Switchboard(const Switchboard&) = delete;
    Switchboard& operator=(const Switchboard&) = delete;
    ~Switchboard();

    [[nodiscard]] BoxId self() const;
    [[nodiscard]] LaneId lanes() const;
    void set_address(BoxId box, const BoxAddress& address);
    void shut_out(BoxId box, bool out) { shut_out_[box] = out; }
    [[nodiscard]] bool is_shut_out(BoxId box) const { return shut_out_[box]; }

    // Calls for the line are taken for as long as the inbox lives.
    void attach(Line line, const std::shared_ptr<Inbox>& inbox);
    // Null while that line is starting or stopping.
    [[nodiscard]] std::shared_ptr<Inbox> inbox_of(Line line) const;
    // Answered by one notice: a connection or a fault. `connections_seen` is how many the line has had to that peer;
    // if another is on its way already, that one is the answer.
    void dial(Line line, Endpoint peer, std::uint64_t connections_seen);
    // Gives up that call, unless the peer may have taken it already. There is then no notice.
    void hang_up(Line line, Endpoint peer);

private:
    class Operator;
    std::array<std::atomic<bool>, std::size_t{std::numeric_limits<BoxId>::max()} + 1> shut_out_{};
    mutable std::mutex inboxes_mutex_;
    std::map<Line, std::weak_ptr<Inbox>> inboxes_;
    std::unique_ptr<Operator> operator_;
};

}  // namespace tandem::net
