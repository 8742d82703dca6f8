#include "fixture.hpp"

#include <unistd.h>

#include <fstream>

namespace tandem::containment {
namespace {

support::ClusterShape small_boxes(std::size_t boxes) {
    // AddressSanitizer's quarantine of freed memory would look like growth.
    ::setenv("ASAN_OPTIONS", "quarantine_size_mb=4", 0);
    return {.module = SUSPECTS_MODULE, .boxes = boxes, .nodes = 2, .shards = 20};
}

}  // namespace

void report(std::string_view what, double value, std::string_view unit) {
    fmt::print("[ MEASURED ] {}: {:.0f} {}\n", what, value, unit);
}

void report(std::string_view what, Duration length) {
    report(what, std::chrono::duration<double, std::milli>(length).count(), "ms");
}

std::uint64_t memory_of(pid_t process) {
    std::uint64_t mapped = 0;
    std::uint64_t resident = 0;
    std::uint64_t backed = 0;
    std::ifstream(fmt::format("/proc/{}/statm", process)) >> mapped >> resident >> backed;
    return (resident - backed) * static_cast<std::uint64_t>(::getpagesize());
}

std::uint64_t spilled_by(pid_t process) {
    std::uint64_t sum = 0;
    for (const auto& open : std::filesystem::directory_iterator(fmt::format("/proc/{}/fd", process))) {
        std::error_code closed;
        if (!read_symlink(open, closed).filename().native().starts_with("spill-")) continue;
        if (const std::uint64_t size = file_size(open, closed); !closed) sum += size;
    }
    return sum;
}

DataPlace::DataPlace() {
    constexpr const char* memory = "/dev/shm";
    std::error_code missing;
    const std::uintmax_t room = std::filesystem::space(memory, missing).available;
    if (GetParam() == Medium::memory && !missing && room >= 16'384 * mib) ::setenv("TMPDIR", memory, 1);
}

DataPlace::~DataPlace() {
    ::setenv("TMPDIR", usual_.c_str(), 1);
}

Contained::Contained(std::size_t boxes) : cluster(small_boxes(boxes)), client(client_of(cluster)) {}

json::value Contained::summary_of(const std::string& name) {
    return cluster.client().get(rest::process_path(name) + "?state=false");
}

std::string Contained::await_parking(const std::string& name) {
    json::value parked;
    if (!eventually([&] { return (parked = summary_of(name).at("parked")).is_object(); })) return "it never parked";
    return std::string(parked.at("reason").as_string());
}

std::vector<BoxId> Contained::members_of(ShardId shard) {
    const json::value answer = cluster.client().get("/v1/shards");
    json::array names = answer.at("shards").at(shard).as_array();
    for (const char* const list : {"spares", "second_spares"}) {
        if (const json::value& spare = answer.at(list).at(shard); spare.is_string()) names.push_back(spare);
    }
    std::vector<BoxId> members;
    for (const json::value& name : names) members.push_back(cluster.box_named(name.as_string()));
    return members;
}

BoxId Contained::box_without(const std::string& name) {
    const std::vector<BoxId> holders = members_of(shard(name));
    if (holders.size() == cluster.boxes().size()) return holders.back();
    BoxId box = 0;
    while (std::ranges::count(holders, box) > 0) ++box;
    return box;
}

std::vector<pid_t> Contained::nodes_of(BoxId box) const {
    std::vector<pid_t> nodes = cluster.pids(box);
    std::erase_if(nodes, [](pid_t process) {
        std::ifstream words(fmt::format("/proc/{}/cmdline", process));
        std::string word;
        std::getline(std::getline(words, word, '\0'), word, '\0');
        return word != "node";
    });
    return nodes;
}

std::int64_t Contained::figure(std::string_view name) {
    const json::value status = cluster.status();
    std::int64_t sum = 0;
    for (const json::value& box : status.at("boxes").as_array()) {
        if (const json::value* figures = box.as_object().if_contains("figures")) sum += figures->at(name).as_int64();
    }
    return sum;
}

void Contained::expect_no_long_pause(Bystanders& bystanders) {
    const Duration longest = bystanders.longest_wait();
    report("a bystander's longest wait", longest);
    EXPECT_LT(longest / 1ms, 5000);
}

}  // namespace tandem::containment
