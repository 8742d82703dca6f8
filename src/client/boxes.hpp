// Keeps a client connected to one box that answers, with a standby connection to another so that a move needs no
// handshake.
//
// Moving means sending every open input again, which is the worst thing to do to a link that is already full. So when
// the box in use goes quiet, it and the standby are pinged together, and it is left only if the standby alone answers.
// If neither does, more boxes are tried and the connection is kept, since the fault may be the client's own link.
//
// The standby lies in another zone if it can, and says which boxes the cluster misses. The client has no further
// patience with one of those. It also leaves a box whose cores others have taken, if the standby has room.
#pragma once

#include <deque>

#include "client/connection.hpp"
#include "client/patience.hpp"

namespace tandem::client {

class Boxes {
public:
    struct Change {
        bool left = false;    // The connection that was in use is gone.
        bool joined = false;  // There is a new one.
        std::string refusal;  // Why a box turned the client away, if no other would do better.
    };

    Boxes(const Access& access, const ClientOptions& options, std::string producer);

    // Null between connections. The caller sends and receives on it, and then calls `tend`.
    [[nodiscard]] Connection* current() const { return current_.connection.get(); }
    // `is_awaited`: the client has inputs or queries open.
    Change tend(Instant now, bool is_awaited);

    [[nodiscard]] bool is_in_touch() const { return current() != nullptr && !is_searching_; }
    // Sleeps until a connection is ready, the time has passed or `tend` is due.
    void wait(Duration longest);
    // Of the connection that is most likely to speak next, or -1.
    [[nodiscard]] int descriptor() const;
    [[nodiscard]] std::size_t endpoint() const { return current_.box; }
    [[nodiscard]] std::uint64_t moves() const { return moves_; }
    [[nodiscard]] std::uint64_t history() const { return std::max(history_, mark_); }
    // For an error message.
    [[nodiscard]] std::string describe() const;

private:
    struct Box {
        Target target;
        Instant next_attempt;
        bool may_have_moved = false;  // It has failed since its name was looked up.
    };

    struct Attempt {
        std::size_t box = 0;
        std::unique_ptr<Connection> connection;
        bool has_answered = false;  // Since the latest ping.
    };

    [[nodiscard]] Duration awaited_silence(bool is_awaited) const;
    void hear_attempts(Instant now, Change& change);
    void hear_former(Instant now);
    void keep_one_standby(Instant now, Change& change);
    [[nodiscard]] bool is_poor_standby(const Attempt& attempt) const;
    [[nodiscard]] Duration patience_at(Instant now) const;
    void leave_if_robbed(Instant now, Change& change);
    void move_to(std::vector<Attempt>::iterator attempt, Instant now, Change& change);
    void ping_all();
    void search(Instant now, Change& change);
    [[nodiscard]] bool renew_token();
    void start_attempt(Instant now, Change& change);
    std::unique_ptr<Connection> give_up(Attempt& attempt, Instant now, Change& change);
    void leave(Instant now, Change& change);

    std::string token_;
    std::function<std::string()> token_source_;
    std::string producer_;
    Duration silence_;
    bool even_if_held_;
    Patience patience_;
    std::vector<Box> boxes_;
    std::deque<std::size_t> order_;  // The next to try is first. Shuffled, so that a dead box's clients spread out.
    Attempt current_;
    std::vector<Attempt> attempts_;       // Oldest first, and at most one for each box. While all is well, the standby.
    std::unique_ptr<Connection> former_;  // Kept for a moment after a move, to learn whether the move was needless.
    Duration idle_silence_{};             // The part of the current silence in which a gateway need not have spoken.
    Duration former_idle_silence_{};
    Instant next_look_;  // At the standby.
    Instant next_standby_;
    int poor_standbys_ = 0;    // In a row. Each doubles the pause before the next is tried.
    Instant stays_until_;      // With a box that is robbed.
    bool has_pinged_ = false;  // In the current silence.
    std::vector<pollfd> descriptors_;
    bool is_searching_ = true;
    std::uint64_t moves_ = 0;
    std::uint64_t history_ = 0;  // The latest that any box has told of.
    std::uint64_t mark_ = 0;     // The highest that has come with an answer.
    std::string trouble_;
};

}  // namespace tandem::client
