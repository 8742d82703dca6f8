// Real boxes, usually five, that run the suspects, and the questions that these tests ask of them.
#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "bystanders.hpp"
#include "support/outcomes.hpp"
#include "suspects.hpp"

namespace tandem::containment {

namespace json = boost::json;
using namespace std::chrono_literals;
using namespace suspects;
using support::eventually;
using support::fails_with;
using support::prints;
using testing::HasSubstr;
using testing::Not;

constexpr std::uint64_t mib = 1U << 20U;

// Prints a measurement that the test does not judge, or judges only against a promise.
void report(std::string_view what, double value, std::string_view unit);
void report(std::string_view what, Duration length);

// What the process holds in memory that no file backs.
std::uint64_t memory_of(pid_t process);

// The size of its open files that have no name on a disk, and so are spill files.
std::uint64_t spilled_by(pid_t process);

class Contained : public testing::Test {
protected:
    explicit Contained(std::size_t boxes = 5);

    std::int64_t total_of(const std::string& name) { return cluster.state(name).at("total").as_int64(); }
    json::value summary_of(const std::string& name);
    // Waits until the process is parked, and returns why.
    std::string await_parking(const std::string& name);
    [[nodiscard]] ShardId shard(std::string_view name) const { return first_shard_of(name, cluster.config(0).shards); }
    // All its boxes, the primary first and the spares last.
    std::vector<BoxId> members_of(ShardId shard);
    // A box that is no member of the process's shard, or else one that only logs it.
    BoxId box_without(const std::string& name);
    [[nodiscard]] std::vector<pid_t> nodes_of(BoxId box) const;
    // The sum over all boxes of one of the figures in the status.
    std::int64_t figure(std::string_view name);
    std::int64_t failovers() { return cluster.status().at("failovers").as_int64(); }

    // The promise: no process pauses for over 5 s.
    static void expect_no_long_pause(Bystanders& bystanders);

    support::TestCluster cluster;
    Client client;
};

enum class Medium : std::uint8_t { disk, memory };

// As a fixture's first base, it chooses where temporary folders lie. Memory, if there is room, keeps a stall of the
// machine's one disk out of the test's bounds. Only the disk shows a pause that the test's own writes cause.
class DataPlace : public testing::WithParamInterface<Medium> {
public:
    DataPlace();
    DataPlace(const DataPlace&) = delete;
    DataPlace& operator=(const DataPlace&) = delete;
    ~DataPlace() override;

private:
    std::filesystem::path usual_ = std::filesystem::temp_directory_path();
};

}  // namespace tandem::containment
