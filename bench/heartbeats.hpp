// Which boxes the consoles can use.
//
// A keepalive on every stream, frequent enough to notice a death in 50 ms, would cost more than the records do. So the
// consoles share one watch on each box, as the screens of one control room could, and ping one that is quiet. A box is
// left only while most others are on time, since moving thousands of streams is the worst thing to do to a full link.
#pragma once

#include <deque>
#include <functional>
#include <random>

#include "client/connection.hpp"
#include "client/patience.hpp"

namespace tandem::bench {

class Heartbeats {
public:
    using OnLoss = std::function<void(std::size_t box, std::string_view why)>;

    Heartbeats(const Access& access, OnLoss on_loss);

    // Call every few milliseconds.
    void check(Instant now);
    // What a console gets is a sign of life too.
    void note_bytes(std::size_t box, Instant now) { boxes_[box].hear(now); }
    void note_trouble(std::size_t box, std::string_view what);

    // Some box is alive, and the others have had their first chance. Otherwise all would crowd onto the quickest.
    [[nodiscard]] bool has_choice() const;
    // Each in turn. Only while there is a choice.
    std::size_t next_live_box();
    [[nodiscard]] bool is_alive(std::size_t box) const { return box < boxes_.size() && boxes_[box].is_alive; }
    [[nodiscard]] const client::Target& target(std::size_t box) const { return boxes_[box].target; }
    [[nodiscard]] const std::string& trouble() const { return trouble_; }

private:
    struct Box {
        std::size_t place = 0;
        client::Target target;
        std::optional<client::Connection> heartbeat;
        client::Patience patience{ClientOptions{}.silence};
        Duration silence{};  // On the heartbeat and on all its consoles.
        bool is_pinged = false;
        bool is_alive = false;
        Instant next_attempt;
        Instant shunned_until;

        void hear(Instant now);
    };

    void listen(Box& box, Instant now);
    void leave_silent_boxes(Instant now);
    void leave(Box& box, std::string_view why);

    OnLoss on_loss_;
    std::string token_;
    std::deque<Box> boxes_;
    Instant checked_;
    std::size_t next_box_ = std::random_device{}();
    std::string trouble_;
};

}  // namespace tandem::bench
