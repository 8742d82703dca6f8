// A real `tandem node` with a real module, and this test as its host.
#include <gmock/gmock.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>

#include "base/os/child.hpp"
#include "io/pipe/host_pipe.hpp"
#include "io/pipe/node_pipe.hpp"
#include "module/module_file.hpp"
#include "protocol/node_frames.hpp"
#include "protocol/requests.hpp"
#include "runtime/first_entry.hpp"
#include "support/eventually.hpp"
#include "support/temp_folder.hpp"
#include "wrecker.hpp"

namespace tandem {
namespace {

using testing::AnyOf;
using testing::HasSubstr;
using testing::StartsWith;

std::string wrecker_name() {
    return module_hash(read_module_file(WRECKER));
}

class RealNode {
public:
    explicit RealNode(const std::vector<event::Park>& parks = {}, const std::string& event_mib = "1024") {
        std::filesystem::copy_file(WRECKER, modules_ / (wrecker_name() + ".so"));
        child_.emplace(os::Command{TANDEM_PROGRAM,
                                   {"node", "--shards", "1", "--modules", modules_.path(), "--spill", modules_.path(),
                                    "--first-module", wrecker_name(), "--event-mib", event_mib},
                                   {{pipe_.memory_fd(), pipe_memory_fd}}});
        order(to_node::Load{.generation = 3, .parks = parks});
        order(to_node::Lead{.generation = 3});
    }

    void input(std::string_view process, Way way) {
        Buffer request;
        const auto key = static_cast<ProducerId>(index_ + 1);
        wire::put_frame<request::Any>(request, request::Input{process, key, 0, encode_message(Wreck{way})});
        log(event::Request{{}, 1, request.view()});
    }
    void log(const auto& event) {
        index_ = index_ + 1;
        Buffer events = rig::opening_of(index_);
        wire::put_frame<event::Any>(events, event);
        order(to_node::Execute{wire::encode(Entry{0, {Term{1}, index_}, {}, now_, events.view()})});
    }
    // As a host would. The shard puts off further loops until then.
    void end_respite_after(const event::Park& park) {
        log(park);
        log(event::Tick{});
        now_ += std::chrono::seconds(1);
        log(event::Tick{});
    }

    bool has_executed_all() {
        return support::eventually([&] { return listen(), executed_ == index_; });
    }
    event::Park await_fault() {
        EXPECT_TRUE(support::eventually([&] { return listen(), fault_.has_value(); }));
        return fault_.value();
    }
    bool has_faulted() { return listen(), fault_.has_value(); }
    os::Child& child() { return child_.value(); }
    // Other work on the machine does not add to it.
    std::chrono::nanoseconds processor_time() {
        clockid_t clock{};
        timespec time{};
        EXPECT_TRUE(::clock_getcpuclockid(child().pid(), &clock) == 0 && ::clock_gettime(clock, &time) == 0);
        return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
    }
    std::int64_t resident_mib() {
        std::int64_t pages = 0;
        std::ifstream("/proc/" + std::to_string(child().pid()) + "/statm") >> pages >> pages;
        return pages * ::sysconf(_SC_PAGESIZE) >> 20;
    }

    void order(const auto& frame) {
        wire::put_frame<to_node::Any>(pipe_.outbox(), frame);
        pipe_.flush();
    }

private:
    void listen() {
        const wire::Overloaded on_report{
            [&](const from_node::Executed& executed) { executed_ = executed.index; },
            [&](const from_node::Faulted& faulted) {
                EXPECT_EQ(faulted.generation, 3);
                fault_ = {faulted.step, std::string(faulted.reason)};
            },
            [](const from_node::Damaged& damaged) { ADD_FAILURE() << damaged.detail; },
            [](const auto&) {},
        };
        pipe_.receive([&](ByteView frames, const auto& /*owner*/) {
            return wire::for_each_frame<from_node::Any>(frames, on_report);
        });
    }

    support::TempFolder modules_;
    HostPipe pipe_;
    std::optional<os::Child> child_;
    WallTime now_;
    LogIndex index_{};
    LogIndex executed_{};
    std::optional<event::Park> fault_;
};

// Returns the reason, once a replay with the park has got past the fault.
std::string reason_for(Way way) {
    const auto feed = [&](RealNode& node) {
        node.input("wrecker/1", Way::none);
        node.input("wrecker/1", way);
        node.input("wrecker/2", Way::none);
    };
    RealNode first;
    feed(first);
    const event::Park park = first.await_fault();
    EXPECT_EQ(park.step.index, LogIndex{2});
    EXPECT_THAT(park.reason, StartsWith("wrecker/1 on Wreck: "));

    RealNode second({park});
    feed(second);
    EXPECT_TRUE(second.has_executed_all());
    return park.reason;
}

#ifndef __SANITIZE_ADDRESS__  // Its allocator keeps what is freed, on purpose.
TEST(Node, GivesBackTheMemoryOfADroppedShard) {
    RealNode node;
    node.input("wrecker/1", Way::grows);
    ASSERT_TRUE(node.has_executed_all());
    const std::int64_t grown = node.resident_mib();
    for (ShardId other = 1; other <= 50; ++other)
        node.order(to_node::Load{.shard = other});  // These pin the heap's top.
    node.order(to_node::Drop{});
    EXPECT_TRUE(support::eventually([&] { return node.resident_mib() < grown - 24; }));
}

TEST(Node, AnEarlierLargeEventDoesNotRaiseTheLimitOnMemory) {
    RealNode node({}, "64");
    node.input("wrecker/1", Way::borrows_48_mib);
    node.input("wrecker/2", Way::borrows_96_mib);
    const event::Park park = node.await_fault();
    EXPECT_THAT(park.reason, AllOf(StartsWith("wrecker/2"), HasSubstr("GiB of memory")));
}

TEST(Node, WhatAHandlerAllocatesIsZero) {
    RealNode node;
    node.input("wrecker/1", Way::reads_unset_heap);
    EXPECT_TRUE(node.has_executed_all());
}
#endif

TEST(Node, AHandlersUnsetVariablesAreZero) {
    RealNode node;
    for (int round = 0; round < 2; ++round) node.input("wrecker/1", Way::reads_unset_stack);
    EXPECT_TRUE(node.has_executed_all());
}

TEST(Node, ReportsAThrow) {
    EXPECT_THAT(reason_for(Way::throws), HasSubstr("threw: as asked"));
}

TEST(Node, ReportsABadAccessWithItsStack) {
    const std::string reason = reason_for(Way::bad_access);
    EXPECT_THAT(reason, HasSubstr("SIGSEGV"));
    EXPECT_THAT(reason, HasSubstr("\n  at " + wrecker_name() + ".so+0x"));
}

// After a first failure the shard saves each state before such an event.
class CautiousNode : public testing::Test {
protected:
    CautiousNode() { fail_once(node); }

    static void fail_once(RealNode& node) {
        node.input("wrecker/1", Way::none);
        node.input("wrecker/1", Way::throws);
    }
    static event::Park first_failure() {
        RealNode first;
        fail_once(first);
        return first.await_fault();
    }

    RealNode node{{first_failure()}};
};

TEST_F(CautiousNode, OutlivesAStrayIndex) {
    node.input("wrecker/2", Way::reads_far);
    node.input("wrecker/3", Way::writes_far);
    EXPECT_TRUE(node.has_executed_all());
    EXPECT_FALSE(node.has_faulted());
}

TEST_F(CautiousNode, EndsAfterAnOverrun) {
    node.input("wrecker/2", Way::overruns);
    EXPECT_THAT(node.await_fault().reason, StartsWith("wrecker/2 on Wreck: "));
}

TEST(Node, ReportsADivisionByZero) {
    EXPECT_THAT(reason_for(Way::divides), HasSubstr("SIGFPE"));
}

TEST(Node, ReportsAnAbort) {
    EXPECT_THAT(reason_for(Way::aborts), HasSubstr("SIGABRT"));
}

TEST(Node, ReportsEndlessRecursion) {
    EXPECT_THAT(reason_for(Way::recurses), HasSubstr("stack overflow"));
}

TEST(Node, ReportsAnEndlessLoop) {
    EXPECT_THAT(reason_for(Way::loops), HasSubstr("1 s of CPU time"));
}

#ifndef __SANITIZE_ADDRESS__  // It would time the sanitizer's start in each of seven nodes.
void serve_a_neighbour_of_six_endless_loops() {
    std::chrono::nanoseconds taken{};
    std::vector<event::Park> parks;
    const auto feed = [&](RealNode& node) {
        for (std::size_t looper = 0; looper < 6; ++looper) {
            node.input("wrecker/" + std::to_string(looper), Way::loops);
            if (looper < parks.size()) node.end_respite_after(parks[looper]);
        }
        node.input("wrecker/neighbour", Way::none);
    };
    while (parks.size() < 6) {
        RealNode node(parks);
        feed(node);
        parks.push_back(node.await_fault());
        taken += node.processor_time();
    }
    EXPECT_THAT(parks[1].reason, HasSubstr("over 1 s of CPU time"));
    EXPECT_THAT(parks[2].reason, HasSubstr("over 0.5 s of CPU time, and this handler has lately looped"));
    RealNode node(parks);
    feed(node);
    EXPECT_TRUE(node.has_executed_all());
    taken += node.processor_time();
    EXPECT_GT(taken, std::chrono::seconds(2));
    EXPECT_LT(taken, std::chrono::seconds(4));  // The rest of the five is for starting the nodes.
}

TEST(Node, SixEndlessLoopsHoldUpANeighbourForUnderFiveSeconds) {
    serve_a_neighbour_of_six_endless_loops();
}

// For `make soak`, since the machine's other tenants can make it fail.
TEST(DISABLED_ByTheClock, SixEndlessLoopsHoldUpANeighbourForUnderFiveSeconds) {
    const auto began = std::chrono::steady_clock::now();
    serve_a_neighbour_of_six_endless_loops();
    EXPECT_LT(std::chrono::steady_clock::now() - began, std::chrono::seconds(5));
}
#endif

// Which limit comes first depends on how quickly the machine hands out memory.
TEST(Node, ReportsEndlessAllocation) {
    EXPECT_THAT(reason_for(Way::allocates), AnyOf(HasSubstr("1 GiB"), HasSubstr("CPU time")));
}

TEST(Node, BlamesNoProcessForASignalFromOutside) {
    RealNode node;
    node.input("wrecker/1", Way::none);
    ASSERT_TRUE(node.has_executed_all());
    node.input("wrecker/1", Way::loops);
    node.child().signal(SIGABRT);
    EXPECT_TRUE(WIFSIGNALED(node.child().wait()));
    EXPECT_FALSE(node.has_faulted());
}

}  // namespace
}  // namespace tandem
