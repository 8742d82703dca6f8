// What the clients sent and saw, and the checks of the promises against that alone. Whatever is wrong goes to
// World::fail. Checks that need the whole story wait for `check`.
#pragma once

#include <map>

#include "simulation/cell.hpp"
#include "tools/sim/world.hpp"

namespace tandem::sim {

class History {
public:
    explicit History(World& world) : world_(world) {}

    // Returns the input's number.
    std::uint64_t on_sent(const std::string& cell, const std::string& client);
    void on_acknowledged(const std::string& cell, const std::string& client, std::uint64_t number, ByteView reply);
    void on_record(const std::string& cell, std::uint64_t number, ByteView message);
    // `floor` is what `known_notes` was when the read was sent.
    void on_read(const std::string& cell, std::uint64_t floor, Mark mark);
    // The most notes that any client has learnt of.
    [[nodiscard]] std::uint64_t known_notes(const std::string& cell) { return cells_[cell].known; }
    [[nodiscard]] std::uint64_t notes_seen(const std::string& cell) const;

    // No pause is promised in this time. What a wait has before it, and what it has after, still count, each alone.
    void excuse(Instant start, Instant end) { excused_.emplace_back(start, end); }
    // A parked cell waits for its operator.
    void exempt(const std::string& cell) { cells_[cell].exempt = true; }

    // Every input, message and timer that is known of has had its note.
    [[nodiscard]] bool complete() const;
    // Returns the longest wait.
    Duration check();
    // After `check`: the waits that began in this time, excused or not, shortest first.
    [[nodiscard]] std::vector<Duration> waits_begun(Instant start, Instant end) const;

private:
    struct Seen {
        Note note;
        Instant at;
    };
    struct Input {
        Instant sent;
        bool acknowledged = false;
    };
    struct OfCell {
        std::vector<Seen> notes;
        std::map<std::string, std::vector<Input>> inputs;  // By client.
        std::vector<Mark> marks;                           // From replies and reads.
        std::uint64_t known = 0;
        bool exempt = false;
    };
    struct Wait {
        Instant start;
        Instant end;
        const char* what = nullptr;
        const std::string* cell = nullptr;
    };

    void add_wait(Instant start, Instant end, const char* what, const std::string& cell);
    void check_inputs(const std::string& name, const OfCell& cell);
    void check_messages();
    void check_timers(const std::string& name, const OfCell& cell);
    Duration check_waits();
    [[nodiscard]] Instant instant_of(Time time) const { return world_.now() - (world_.true_time() - time); }

    World& world_;
    std::map<std::string, OfCell> cells_;
    std::vector<Wait> waits_;
    std::vector<std::pair<Instant, Instant>> excused_;
    std::int64_t owed_ = 0;
};

}  // namespace tandem::sim
