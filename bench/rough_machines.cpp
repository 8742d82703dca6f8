#include "bench/rough_machines.hpp"

#include <pthread.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <condition_variable>
#include <random>
#include <span>

#include "base/hash.hpp"
#include "base/os/error.hpp"
#include "bench/timeline.hpp"

namespace tandem::bench {
namespace {

using namespace std::chrono_literals;

// Streams of random numbers that have nothing to do with each other, or with the load's.
std::mt19937_64 random_for(const Options& options, std::string_view purpose, std::uint64_t number) {
    return std::mt19937_64(hash64(fmt::format("{} {} {}", options.seed, purpose, number)));
}

cpu_set_t set_of(std::span<const int> cpus) {
    cpu_set_t set{};
    for (const int cpu : cpus) CPU_SET(cpu, &set);
    return set;
}

Duration times(double factor, Duration length) {
    return std::chrono::duration_cast<Duration>(factor * length);
}

// False if a stop is asked for first.
bool sleep_unless_stopped(Duration length, const std::stop_token& stop) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any().wait_for(lock, stop, length, [] { return false; });
    return !stop.stop_requested();
}

}  // namespace

CoreShares::CoreShares(const Options& options) : shares_(options.boxes) {
    if (options.box_cores == 0) return;
    cpu_set_t allowed{};
    os::checked(::sched_getaffinity(0, sizeof allowed, &allowed), "cannot find this program's processors");
    std::vector<int> cpus;
    for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
        if (CPU_ISSET(cpu, &allowed)) cpus.push_back(cpu);
    }
    if (cpus.size() <= std::size_t{options.boxes} * options.box_cores) {
        throw std::runtime_error(fmt::format("{} boxes with --box-cores {} leave none of {} cores for the load",
                                             options.boxes, options.box_cores, cpus.size()));
    }
    for (std::vector<int>& share : shares_) {
        share.assign(cpus.end() - options.box_cores, cpus.end());
        cpus.resize(cpus.size() - options.box_cores);
    }
    const cpu_set_t rest = set_of(cpus);
    os::checked(::sched_setaffinity(0, sizeof rest, &rest), "cannot keep the load off the boxes' cores");
}

double stolen_share(const Options& options, BoxId box, std::uint64_t spell) {
    std::mt19937_64 random = random_for(options, "spell", spell);
    std::vector<double> shares(options.boxes);
    for (std::size_t place = 0; place < options.short_boxes; ++place)
        shares.at(place) = std::uniform_real_distribution(1.0 / 8, 1.0 / 2)(random);
    std::ranges::shuffle(shares, random);
    return shares.at(box);
}

Thief::Thief(const Options& options, BoxId box, int cpu)
    : options_(options), box_(box), thread_([this, cpu](const std::stop_token& stop) { steal(stop, cpu); }) {
    id_.wait(0);
    const cpu_set_t own = set_of({&cpu, 1});
    os::checked(::sched_setaffinity(id_, sizeof own, &own), "cannot move a thread to a box's core");
    const sched_param lowest{.sched_priority = 1};
    os::checked(::sched_setscheduler(id_, SCHED_FIFO, &lowest), "--short-boxes needs root, to take cores from a box");
}

// Longer bursts would hold up the kernel's own threads, and with them other boxes' disks and links.
void Thief::steal(const std::stop_token& stop, int cpu) {
    id_ = ::gettid();
    id_.notify_one();
    std::mt19937_64 random = random_for(options_, "bursts", static_cast<std::uint64_t>(cpu));
    for (const Instant began = steady_now(); !stop.stop_requested();) {
        const Duration age = steady_now() - began;
        const double share = stolen_share(options_, box_, static_cast<std::uint64_t>(age / spell));
        if (share == 0) {
            sleep_unless_stopped(spell - age % spell, stop);
            continue;
        }
        const Duration burst = times(std::uniform_real_distribution(1.0, 5.0)(random), 1ms);
        for (const Instant end = steady_now() + burst; steady_now() < end;) continue;
        std::this_thread::sleep_for(times((1 - share) / share, burst));
    }
}

Stalls::Stalls(const Options& options, LocalCluster& cluster)
    : options_(options), cluster_(cluster), boxes_(cluster.size()) {
    for (const BoxId box : cluster.boxes())
        boxes_[box].thread = std::jthread([this, box](const std::stop_token& stop) { stall(stop, box); });
}

void Stalls::spare(BoxId box) {
    boxes_.at(box).is_spared = true;
    const std::lock_guard lock(boxes_.at(box).mutex);
}

// The lengths are even on a scale of logarithms, so half of them are under 95 ms.
void Stalls::stall(const std::stop_token& stop, BoxId box) {
    constexpr Duration shortest = 30ms;
    std::mt19937_64 random = random_for(options_, "stalls", box);
    while (sleep_unless_stopped(times(std::exponential_distribution()(random), options_.stall_gap), stop)) {
        const Duration length = times(std::pow(10, std::uniform_real_distribution()(random)), shortest);
        const std::lock_guard lock(boxes_[box].mutex);
        if (boxes_[box].is_spared || !cluster_.is_running(box)) continue;
        cluster_.freeze(box);
        std::this_thread::sleep_for(length);
        cluster_.thaw(box);
    }
}

}  // namespace tandem::bench
