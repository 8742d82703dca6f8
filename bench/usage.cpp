#include "bench/usage.hpp"

#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <iterator>
#include <sstream>
#include <thread>

#include "bench/timeline.hpp"

namespace tandem::bench {
namespace {

using namespace std::chrono_literals;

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

Processors cores_between(const Usage& earlier, const Usage& later) {
    Processors cores;
    for (const auto part :
         {&Processors::hosts, &Processors::nodes, &Processors::etcd, &Processors::generator, &Processors::machine}) {
        cores.*part = (later.seconds.*part - earlier.seconds.*part) / in_seconds(later.at - earlier.at);
    }
    return cores;
}

// The places are those of proc(5), counted from the field after the name.
void UsageMeter::add_process(const std::filesystem::path& folder, const std::vector<pid_t>& groups) {
    const std::vector<std::string> facts = words_in_first_line(folder / "stat");
    if (facts.size() < 13 || std::ranges::find(groups, std::stoi(facts[2])) == groups.end()) return;
    const pid_t pid = std::stoi(folder.filename());
    const bool is_etcd = words_in_first_line(folder / "comm") == std::vector<std::string>{"etcd"};
    double& part = pid == std::stoi(facts[2]) ? usage_.seconds.hosts : usage_.seconds.nodes;
    const double seconds = seconds_in(facts, {11, 12});
    const double before = std::exchange(seconds_by_process_[pid], seconds);
    (is_etcd ? usage_.seconds.etcd : part) += seconds >= before ? seconds - before : seconds;  // Ids are reused.
    if (const auto pages = words_in_first_line(folder / "statm"); pages.size() > 2) {
        usage_.memory_bytes += bytes_in_pages(std::stol(pages[1]) - std::stol(pages[2]));
    }
}

Usage UsageMeter::sample(const LocalCluster* cluster) {
    usage_.at = steady_now();
    usage_.seconds.generator = seconds_in(words_in_first_line("/proc/self/stat"), {11, 12});
    usage_.seconds.machine = seconds_in(words_in_first_line("/proc/stat"), {1, 2, 3, 6, 7});
    if (cluster == nullptr) return usage_;

    std::vector<pid_t> groups;
    for (const BoxId box : cluster->boxes()) {
        if (const pid_t host = cluster->pid(box); host != 0) groups.push_back(host);
    }
    usage_.memory_bytes = 0;
    for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
        if (std::isdigit(entry.path().filename().string().front()) != 0) add_process(entry, groups);
    }
    if (usage_.at >= next_disk_sample_) {
        next_disk_sample_ = usage_.at + 4500ms;
        usage_.disk_bytes = disk_used(cluster->folder().path());
    }
    return usage_;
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
