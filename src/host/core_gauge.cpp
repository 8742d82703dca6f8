#include "host/core_gauge.hpp"

#include <sched.h>
#include <unistd.h>

#include <array>
#include <fstream>
#include <numeric>
#include <utility>

#include "host/control_groups.hpp"

namespace tandem {
namespace {

// A group without a quota has "max", or -1.
std::optional<std::uint32_t> quota_of(const std::filesystem::path& group) {
    std::int64_t quota = 0;
    std::int64_t period = 0;
    if (!(std::ifstream(group / "cpu.max") >> quota >> period)) {
        std::ifstream(group / "cpu.cfs_quota_us") >> quota;
        std::ifstream(group / "cpu.cfs_period_us") >> period;
    }
    if (quota <= 0 || period <= 0) return std::nullopt;
    return static_cast<std::uint32_t>(std::max<std::int64_t>(100 * quota / period, 1));
}

Duration usage_of(const std::filesystem::path& group) {
    std::string name;
    std::int64_t count = 0;
    if (std::ifstream(group / "cpu.stat") >> name >> count && name == "usage_usec") return Duration(count);
    if (!(std::ifstream(group / "cpuacct.usage") >> count)) return {};
    return std::chrono::floor<Duration>(std::chrono::nanoseconds(count));
}

std::vector<int> allowed_cpus() {
    cpu_set_t allowed{};
    ::sched_getaffinity(0, sizeof allowed, &allowed);
    std::vector<int> cpus;
    for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
        if (CPU_ISSET(cpu, &allowed)) cpus.push_back(cpu);
    }
    return cpus;
}

}  // namespace

CoreGauge::CoreGauge(std::vector<int> cpus, std::filesystem::path root)
    : cpus_(std::move(cpus)), root_(std::move(root)), quota_(tightest_quota()) {}

std::optional<CoreGauge::Quota> CoreGauge::tightest_quota() const {
    std::optional<Quota> tightest;
    for (const std::filesystem::path& group : control_groups("cpu", root_)) {
        const std::optional<std::uint32_t> cores = quota_of(group);
        if (cores && *cores < (tightest ? tightest->cores : 100 * cpus_.size())) tightest = {group, *cores};
    }
    return tightest;
}

CoreGauge::Reading CoreGauge::read(Instant now) const {
    const Duration tick = Duration(std::chrono::seconds(1)) / ::sysconf(_SC_CLK_TCK);
    Reading reading{.at = now, .used_of_quota = quota_ ? usage_of(quota_->group) : Duration{}};
    std::ifstream stat(root_ / "proc/stat");
    for (std::string name, rest; stat >> name && name.starts_with("cpu"); std::getline(stat, rest)) {
        if (name == "cpu" || std::ranges::count(cpus_, std::stoi(name.substr(3))) == 0) continue;
        std::array<std::int64_t, 8> ticks{};  // User, nice, system, idle, waiting for I/O, two of interrupts, stolen.
        for (std::int64_t& count : ticks) stat >> count;
        if (std::reduce(ticks.begin(), ticks.end()) == 0) continue;  // As some sandboxes have it.
        ++reading.cpus;
        reading.idle += (ticks[3] + ticks[4]) * tick;
        reading.stolen += ticks[7] * tick;
    }
    return reading;
}

Cores CoreGauge::look(Instant now, Duration upkeep) {
    const auto of_cpus = static_cast<std::uint32_t>(100 * std::max<std::size_t>(cpus_.size(), 1));
    Cores cores{.all = quota_ ? quota_->cores : of_cpus};
    cores.idle = cores.all;
    const Reading reading = read(now);
    const std::optional<Reading> before = std::exchange(last_, reading);
    if (!before || now <= before->at) return cores;
    const auto hundredths = [&](Duration time, std::uint32_t most) {
        return static_cast<std::uint32_t>(std::clamp<std::int64_t>(100 * time / (now - before->at), 0, most));
    };
    if (reading.cpus == cpus_.size() && before->cpus == cpus_.size() && !cpus_.empty()) {
        cores.idle = hundredths(reading.idle - before->idle, cores.all);
        cores.stolen = hundredths((reading.stolen - before->stolen) * cores.all / of_cpus, cores.all);
    }
    cores.idle = std::min(cores.idle, cores.all - hundredths(reading.used_of_quota - before->used_of_quota, cores.all));
    cores.upkeep = hundredths(upkeep, cores.all);
    return cores;
}

CoreWatch::CoreWatch() : thread_([this](const std::stop_token& stop) { run(stop); }) {}

Cores CoreWatch::latest() const {
    const std::lock_guard lock(mutex_);
    return latest_;
}

void CoreWatch::run(const std::stop_token& stop) {
    ::pthread_setname_np(::pthread_self(), "core-watch");
    for (CoreGauge gauge(allowed_cpus()); !stop.stop_requested(); std::this_thread::sleep_for(Cores::look_interval)) {
        const Cores cores = gauge.look(steady_now(), Duration(upkeep_us_.exchange(0)));
        const std::lock_guard lock(mutex_);
        latest_ = cores;
    }
}

}  // namespace tandem
