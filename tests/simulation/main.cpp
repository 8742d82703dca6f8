// tandem-simulate: runs seeds of the simulator on several threads, or replays one with a trace.
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <csignal>
#include <mutex>
#include <random>
#include <thread>

#include "base/planted.hpp"
#include "base/rare.hpp"
#include "simulation/fleet.hpp"
#include "simulation/markers.hpp"
#include "simulation/trial.hpp"

namespace tandem::sim {
namespace {

struct Settings {
    std::uint64_t first_seed = std::random_device{}();
    std::uint64_t seeds = std::numeric_limits<std::uint32_t>::max();
    unsigned seconds = 60;
    unsigned threads = std::thread::hardware_concurrency();
    std::uint64_t most_failures = 20;
    Shape shape = Shape::small;
    bool rare = false;
    std::string bug;
};

thread_local std::uint64_t running_seed = 0;

// A broken invariant ends the whole program, and would otherwise take its seed with it.
extern "C" void name_the_seed(int signal) {
    std::array<char, 64> line{};
    const auto end = fmt::format_to_n(line.data(), line.size(), "seed {} crashed\n", running_seed);
    if (write(STDERR_FILENO, line.data(), end.size) >= 0) std::signal(signal, SIG_DFL);
    if (!planted_bug.empty()) _exit(1);  // It was caught, and needs no core file.
    std::raise(signal);
}

void print_rare_paths(const std::map<std::string, std::uint64_t>& taken) {
    for (const auto& [name, count] : taken) fmt::print("{:12}  {}\n", count, name);
    for (const std::string& name : names_marked("TANDEM_RARE(")) {
        if (!taken.contains(name)) fmt::print("{:>12}  {}\n", "not reached", name);
    }
}

class Campaign {
public:
    explicit Campaign(const Settings& settings) : settings_(settings) {}

    bool run() {
        fmt::print("seeds from {} on\n", settings_.first_seed);
        std::vector<std::jthread> threads;
        while (threads.size() < settings_.threads) threads.emplace_back([this] { work(); });
        threads.clear();
        if (settings_.rare) print_rare_paths(rare_paths_);
        fmt::print("{} seeds, {} failed; {:.0f} s simulated in {:.0f} s; longest promised wait {:.3f} s (seed {})\n",
                   done_, failed_.load(), seconds(simulated_), seconds(steady_now() - began_),
                   seconds(longest_wait_.first), longest_wait_.second);
        return failed_ == 0;
    }

private:
    void work() {
        while (steady_now() - began_ < std::chrono::seconds(settings_.seconds) && failed_ < settings_.most_failures) {
            const std::uint64_t number = begun_++;
            if (number >= settings_.seeds) break;
            running_seed = settings_.first_seed + number;
            count(running_seed, run_seed());
        }
        const std::scoped_lock lock(mutex_);
        for (const auto& [name, times] : rare_paths_taken()) rare_paths_[name] += times;
    }

    // A planted bug has not been found by a seed that fails without it too.
    [[nodiscard]] Outcome run_seed() const {
        planted_bug = settings_.bug;
        Outcome outcome = run_trial(running_seed, settings_.shape);
        if (std::exchange(planted_bug, {}).empty() || outcome.problems.empty()) return outcome;
        if (!run_trial(running_seed, settings_.shape).problems.empty()) outcome.problems.clear();
        return outcome;
    }

    void count(std::uint64_t seed, const Outcome& outcome) {
        const std::scoped_lock lock(mutex_);
        ++done_;
        simulated_ += outcome.length;
        longest_wait_ = std::max(longest_wait_, {outcome.longest_wait, seed});
        if (outcome.problems.empty()) return;
        ++failed_;
        fmt::print("seed {} failed: {}\n", seed, outcome.problems.front());
    }

    const Settings& settings_;
    const Instant began_ = steady_now();
    std::atomic<std::uint64_t> begun_ = 0;
    std::atomic<std::uint64_t> failed_ = 0;
    std::mutex mutex_;
    std::uint64_t done_ = 0;
    Duration simulated_{};
    std::pair<Duration, std::uint64_t> longest_wait_;
    std::map<std::string, std::uint64_t> rare_paths_;
};

}  // namespace
}  // namespace tandem::sim

int main(int argc, char** argv) {
    using namespace tandem::sim;
    Settings settings;
    std::optional<std::uint64_t> replay;
    bool frames = false;
    tandem::BoxId fleet = 0;
    const std::map<std::string, Shape> shapes{
        {"small", Shape::small}, {"1000-nodes", Shape::thousand_nodes}, {"400-boxes", Shape::four_hundred}};
    CLI::App app("Runs whole clusters under seeded faults, and checks every promise.");
    app.add_option("--seconds", settings.seconds, "Begin no seed after this long")->capture_default_str();
    app.add_option("--seeds", settings.seeds, "Stop after this many");
    app.add_option("--from", settings.first_seed, "The first seed; a new one by default");
    app.add_option("--threads", settings.threads)->check(CLI::PositiveNumber)->capture_default_str();
    app.add_option("--failures", settings.most_failures, "Stop after this many failed seeds")->capture_default_str();
    app.add_option("--shape", settings.shape, "small, 1000-nodes or 400-boxes")
        ->transform(CLI::CheckedTransformer(shapes).description(""));
    app.add_flag("--rare", settings.rare, "List the rare paths reached and not reached");
    app.add_option("--plant", settings.bug, "Switch on this bug, which the seeds must then find")
        ->check(CLI::IsMember(names_marked("TANDEM_PLANTED(")));
    app.add_option("--fleet-delays", fleet,
                   "Measure the first seed's waits on so many boxes, with real machines' delays")
        ->check(CLI::Range(5, 1000));
    CLI::Option* replaying = app.add_option("--replay", replay, "Run this one seed, with a trace");
    app.add_flag("--frames", frames, "Trace every frame too")->needs(replaying);
    CLI11_PARSE(app, argc, argv);

    std::setvbuf(stdout, nullptr, _IOLBF, 0);
    for (const int signal : {SIGABRT, SIGSEGV}) std::signal(signal, name_the_seed);
    tandem::planted_bug = settings.bug;
    if (fleet > 0) return measure_under_fleet_delays(fleet, settings.first_seed) ? 0 : 1;
    if (!replay) return Campaign(settings).run() ? 0 : 1;
    running_seed = *replay;
    return run_trial(*replay, settings.shape, frames ? Trace::frames : Trace::events).problems.empty() ? 0 : 1;
}
