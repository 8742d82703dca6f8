// Simulated time, and the threads that live in it. Only one thing ever happens at once, in an order that the seed
// fixes.
#pragma once

#include <fmt/format.h>

#include <functional>
#include <queue>
#include <string>
#include <vector>

#include "tools/sim/random.hpp"

namespace tandem::sim {

using Job = std::function<void()>;
constexpr Instant never = Instant::max();

class World;

// Runs in turns, like a real one: it takes all the jobs that have arrived, then does its own work.
// It must outlive the run, so a thread that dies is stopped and not destroyed.
class Thread {
public:
    explicit Thread(World& world) : world_(world) {}
    Thread(const Thread&) = delete;
    Thread& operator=(const Thread&) = delete;
    virtual ~Thread() = default;

    // Jobs for the same time run in the order of posting.
    void post(Instant at, Job job);
    // After the short time that it takes to wake a thread.
    void post_soon(Job job);
    void wake(Instant at);
    // Jobs queue up meanwhile. It replaces any earlier pause.
    void pause_until(Instant end);
    void stop();

protected:
    virtual void begin_turn() {}
    // Returns when the next turn is wanted even if no job comes.
    virtual Instant end_turn() { return never; }
    [[nodiscard]] World& world() const { return world_; }

private:
    friend class World;
    struct Posted {
        Instant at;
        std::uint64_t order = 0;
        Job job;
        bool operator>(const Posted& other) const { return std::tie(at, order) > std::tie(other.at, other.order); }
    };

    void take_turn();

    World& world_;
    std::vector<Posted> jobs_;  // A heap.
    std::uint64_t posted_ = 0;
    Instant scheduled_ = never;
    Instant paused_until_;
    Instant last_soon_;
    bool stopped_ = false;
};

enum class Trace : std::uint8_t { off, events, frames };

class World {
public:
    static constexpr WallTime first_day{std::chrono::seconds(1'800'000'000)};

    World(std::uint64_t seed, Duration wake_delay, Trace trace, WallTime start)
        : start_(start), random_(seed), wake_delay_(wake_delay), trace_(trace) {}

    [[nodiscard]] Instant now() const { return now_; }
    // What a perfect clock would show.
    [[nodiscard]] WallTime true_time() const { return start_ + now_.time_since_epoch(); }
    Random& random() { return random_; }

    // For what belongs to no box, such as clients and faults.
    void after(Duration delay, Job job) { outside_.post(now_ + delay, std::move(job)); }
    void run_until(Instant end);

    [[nodiscard]] bool traces(Trace level) const { return trace_ >= level; }
    template <class... Args>
    void trace(fmt::format_string<Args...> format, Args&&... args) const {
        if (traces(Trace::events)) fmt::print("{}\n", stamped(fmt::format(format, std::forward<Args>(args)...)));
    }
    // Records a broken promise or rule.
    template <class... Args>
    void fail(fmt::format_string<Args...> format, Args&&... args) {
        add_problem(fmt::format(format, std::forward<Args>(args)...));
    }
    [[nodiscard]] const std::vector<std::string>& problems() const { return problems_; }
    // Differs between two runs unless every turn of both came at the same time.
    [[nodiscard]] std::uint64_t fingerprint() const { return fingerprint_; }

private:
    friend class Thread;
    struct Turn {
        Instant at;
        std::uint64_t order = 0;
        Thread* thread = nullptr;
        bool operator>(const Turn& other) const { return std::tie(at, order) > std::tie(other.at, other.order); }
    };

    [[nodiscard]] std::string stamped(std::string_view line) const;
    void add_problem(std::string_view problem);

    WallTime start_;
    Random random_;
    Duration wake_delay_;
    Trace trace_;
    Instant now_;
    std::priority_queue<Turn, std::vector<Turn>, std::greater<>> turns_;
    std::uint64_t scheduled_ = 0;
    std::uint64_t fingerprint_ = 0;
    std::vector<std::string> problems_;
    Thread outside_{*this};
};

inline double seconds(Duration length) {
    return std::chrono::duration<double>(length).count();
}

}  // namespace tandem::sim
