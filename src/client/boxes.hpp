// Keeps a client connected to one box that answers.
//
// Moving means sending every open input again, which is the worst thing to do to a link that is already full. So a
// silent box is kept until another has answered in its place: if none does, the fault is the client's own link.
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
    Change tend(Instant now);

    [[nodiscard]] bool is_in_touch() const { return current() != nullptr && !is_searching_; }
    // Sleeps until a connection is ready or the time has passed.
    void wait(Duration longest);
    // Of the connection that is most likely to speak next, or -1.
    [[nodiscard]] int descriptor() const;
    [[nodiscard]] std::size_t endpoint() const { return current_.box; }
    [[nodiscard]] std::uint64_t moves() const { return moves_; }
    // For an error message.
    [[nodiscard]] std::string describe() const;

private:
    struct Box {
        Target target;
        Instant next_attempt;
    };

    struct Attempt {
        std::size_t box = 0;
        std::unique_ptr<Connection> connection;
    };

    void hear_attempts(Instant now, Change& change);
    void start_attempts(Instant now, Change& change);
    void give_up(Attempt& attempt, Instant now, Change& change);
    void leave(Instant now, Change& change);

    std::string token_;
    std::string producer_;
    Duration silence_;
    Patience patience_;
    std::vector<Box> boxes_;
    std::deque<std::size_t> order_;  // The next to try is first. Shuffled, so that a dead box's clients spread out.
    Attempt current_;
    std::vector<Attempt> attempts_;  // Oldest first, and at most one for each box.
    std::vector<pollfd> descriptors_;
    bool is_searching_ = true;
    std::uint64_t moves_ = 0;
    std::string trouble_;
};

}  // namespace tandem::client
