// The generator threads of one run, and the passing of time while they work. Every wait here prints progress, samples
// the machine, and ends with an exception if a generator fails, a box exits by itself or the user interrupts.
#pragma once

#include <future>

#include "bench/results.hpp"

namespace tandem::bench {

// From now on SIGINT and SIGTERM only set a flag, so that the run cleans up after itself.
void catch_interrupts();
bool is_interrupted();

class Stage {
public:
    // `cluster` is null unless it is the benchmark's own.
    Stage(const Options& options, const ClusterFile& file, const LocalCluster* cluster, Placement placement);
    Stage(const Stage&) = delete;
    Stage& operator=(const Stage&) = delete;
    ~Stage() { signals_.abort = true; }

    [[nodiscard]] const Access& access() const { return access_; }
    Signals& signals() { return signals_; }
    void announce(Footprint footprint) { signals_.footprint = &footprints_.emplace_back(std::move(footprint)); }
    void withdraw_footprint() { signals_.footprint = nullptr; }
    void publish(Placement placement);
    [[nodiscard]] const Usage& latest_usage() const { return latest_; }
    [[nodiscard]] const std::vector<Storm>& storms() const { return storms_; }
    void say(std::string_view news) const;

    void pass_until(Instant moment);
    void pass(Duration time) { pass_until(steady_now() + time); }
    // Asks `is_done` every `interval`. Returns false if it has not said so within `limit`.
    bool pass_until(const std::function<bool()>& is_done, Duration interval, Duration limit);

    // Waits until the state is filled and the readers are attached, then starts the load.
    void start_load();
    // Plans the storms, and returns when measuring begins.
    Instant start_measuring();
    // Stops the load, and waits for the drain and the audit.
    void finish(Results& results);

private:
    void check();
    void await_common_start(std::int64_t unix_seconds);
    void say_schedule(std::int64_t start_at, Instant from) const;
    void print_progress(const Usage& usage);
    [[nodiscard]] Instant next_slot() const { return Timeline(signals_.start).align(steady_now()); }

    const Options& options_;
    Access access_;
    const LocalCluster* cluster_;
    Signals signals_;
    std::deque<Footprint> footprints_;
    std::vector<Storm> storms_;
    std::vector<std::future<Measurements>> generators_;
    std::vector<Measurements> finished_;
    UsageMeter meter_;
    Usage latest_;
    std::vector<Usage> samples_;
    std::uint64_t sent_before_ = 0;
    std::uint64_t records_before_ = 0;
};

}  // namespace tandem::bench
