#include "bench/usage.hpp"

#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <iterator>
#include <sstream>
#include <thread>

#include "bench/timeline.hpp"

namespace tandem::bench {
namespace {

using namespace std::chrono_literals;

constexpr std::array parts{&Processors::hosts,     &Processors::gateways, &Processors::nodes, &Processors::etcd,
                           &Processors::generator, &Processors::machine,  &Processors::stolen};

// Places in a process's `stat` file, as in proc(5) but counted from the field after the name.
constexpr std::size_t group_place = 2;
constexpr std::size_t user_time_place = 11;
constexpr std::size_t system_time_place = 12;

// Empty if the file has gone, as that of a process does when it ends.
std::vector<std::string> words_in_first_line(const std::filesystem::path& file) {
    std::string line;
    std::getline(std::ifstream(file), line);
    std::istringstream words(line.substr(line.rfind(')') + 1));  // A process's name may hold spaces.
    return {std::istream_iterator<std::string>(words), {}};
}

double seconds_in(const std::vector<std::string>& words, std::initializer_list<std::size_t> places) {
    double ticks = 0;
    for (const std::size_t place : places) ticks += std::stod(words.at(place));
    return ticks / static_cast<double>(::sysconf(_SC_CLK_TCK));
}

std::uint64_t bytes_in_pages(std::int64_t pages) {
    return static_cast<std::uint64_t>(pages * ::sysconf(_SC_PAGESIZE));
}

std::uint64_t memory_of(const std::filesystem::path& process) {
    const auto pages = words_in_first_line(process / "statm");
    return pages.size() > 2 ? bytes_in_pages(std::stol(pages[1]) - std::stol(pages[2])) : 0;
}

bool is_named(const std::filesystem::path& process, const std::string& name) {
    return words_in_first_line(process / "comm") == std::vector{name};
}

std::uint64_t disk_used(const std::filesystem::path& folder) {
    constexpr std::uint64_t block_size = 512;
    std::uint64_t bytes = 0;
    std::error_code vanished;
    for (std::filesystem::recursive_directory_iterator entry(folder, vanished), end; entry != end;
         entry.increment(vanished)) {
        struct stat facts {};
        if (::lstat(entry->path().c_str(), &facts) == 0)
            bytes += block_size * static_cast<std::uint64_t>(facts.st_blocks);
    }
    return bytes;
}

}  // namespace

void CoreCount::add(const Usage& earlier, const Usage& later) {
    for (const auto part : parts) seconds_.*part += later.seconds.*part - earlier.seconds.*part;
    time_ += later.at - earlier.at;
}

Processors CoreCount::cores() const {
    Processors cores;
    for (const auto part : parts) cores.*part = seconds_.*part / in_seconds(time_);
    return cores;
}

Processors cores_between(const Usage& earlier, const Usage& later) {
    CoreCount count;
    count.add(earlier, later);
    return count.cores();
}

double UsageMeter::seconds_since_last_sample(const std::filesystem::path& folder,
                                             const std::vector<std::string>& facts) {
    if (facts.size() <= system_time_place) return 0;
    const double seconds = seconds_in(facts, {user_time_place, system_time_place});
    const double before = std::exchange(seconds_by_folder_[folder], seconds);
    return seconds >= before ? seconds - before : seconds;  // Ids are reused.
}

void UsageMeter::add_process(const std::filesystem::path& folder, const std::vector<pid_t>& groups) {
    const std::vector<std::string> facts = words_in_first_line(folder / "stat");
    if (facts.size() <= group_place || std::ranges::find(groups, std::stoi(facts[group_place])) == groups.end()) return;
    const bool is_host = folder.filename() == facts[group_place];
    Processors& seconds = usage_.seconds;
    double& part = is_host ? seconds.hosts : seconds.nodes;
    (is_named(folder, "etcd") ? seconds.etcd : part) += seconds_since_last_sample(folder, facts);
    const std::uint64_t memory = memory_of(folder);
    usage_.memory_bytes += memory;
    if (!is_host) return;
    usage_.largest_host_bytes = std::max(usage_.largest_host_bytes, memory);
    add_gateways(folder);
}

void UsageMeter::add_gateways(const std::filesystem::path& host) {
    std::error_code vanished;
    for (std::filesystem::directory_iterator thread(host / "task", vanished), end; thread != end;
         thread.increment(vanished)) {
        if (!is_named(*thread, "gateway")) continue;
        usage_.seconds.gateways += seconds_since_last_sample(*thread, words_in_first_line(thread->path() / "stat"));
    }
}

Usage UsageMeter::sample(const LocalCluster* cluster) {
    usage_.at = steady_now();
    usage_.seconds.generator = seconds_in(words_in_first_line("/proc/self/stat"), {user_time_place, system_time_place});
    usage_.generator_bytes = memory_of("/proc/self");
    const std::vector<std::string> ticks = words_in_first_line("/proc/stat");
    usage_.seconds.machine = seconds_in(ticks, {1, 2, 3, 6, 7});
    usage_.seconds.stolen = seconds_in(ticks, {8});
    if (cluster == nullptr) return usage_;

    std::vector<pid_t> groups;
    for (const BoxId box : cluster->boxes()) {
        if (const pid_t host = cluster->pid(box); host != 0) groups.push_back(host);
    }
    usage_.memory_bytes = usage_.largest_host_bytes = 0;
    for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
        if (std::isdigit(entry.path().filename().string().front()) != 0) add_process(entry, groups);
    }
    if (usage_.at >= next_disk_sample_) {
        next_disk_sample_ = usage_.at + 4500ms;
        usage_.disk_bytes = disk_used(cluster->folder().path());
    }
    return usage_;
}

bool is_node(pid_t program) {
    return is_named(fmt::format("/proc/{}", program), "tandem-node");
}

std::string describe_hardware() {
    std::ifstream processors("/proc/cpuinfo");
    std::string line;
    while (std::getline(processors, line) && !line.starts_with("model name")) continue;
    const std::string model = line.empty() ? "" : " of" + line.substr(line.find(':') + 1);
    return fmt::format("{} cores{}, {} GiB", std::thread::hardware_concurrency(), model,
                       bytes_in_pages(::sysconf(_SC_PHYS_PAGES)) >> 30U);
}

}  // namespace tandem::bench
