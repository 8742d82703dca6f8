// A node's own disk decides no event.
#include "protocol/heap_shelf.hpp"
#include "runtime/fixture.hpp"

namespace tandem::rig {
namespace {

class FailingFile final : public HeapSpillFile {
public:
    void write(std::uint64_t offset, ByteView bytes) override {
        if (is_full) throw std::runtime_error("no space left");
        if (is_broken) throw std::logic_error("broken");
        HeapSpillFile::write(offset, bytes);
    }

    bool is_full = false;
    bool is_broken = false;  // No spill expects this error, so it stands for any other of the node.
};

class FailingDisk : public testing::Test {
protected:
    FailingDisk() {
        order(to_node::Load{});
        order(to_node::Lead{});
        log(event::UseProtocol{newest_protocol});
        log(event::Begin{});
    }

    void order(const auto& frame) {
        Buffer frames;
        Buffer reports;
        wire::put_frame<to_node::Any>(frames, frame);
        node.receive(frames.view(), reports);
        while (node.has_backlog()) node.work(reports);
        const wire::Overloaded note{[&](const from_node::Faulted& fault) { faults.emplace_back(fault.reason); },
                                    [&](const from_node::Damaged& damage) { damages.emplace_back(damage.detail); },
                                    [&](const from_node::Executed& done) { executed = done.index; },
                                    [](const auto& /*other*/) {}};
        wire::for_each_frame<from_node::Any>(reports.view(), note);
    }
    void log(const auto& event) {
        Buffer events;
        wire::put_frame<event::Any>(events, event);
        position.index = position.index + 1;
        order(to_node::Execute{wire::encode(Entry{0, position, position.term, WallTime(500'000h), events.view()})});
    }
    void send_more_than_a_run_may() {
        const std::string message =
            encode_message(Script{{{send_each, 100, name_on(1)}, {add, 1, std::string(100'000, 'x')}}});
        Buffer input;
        wire::put_frame<request::Any>(input, request::Input{name_on(0), producer_id("key"), 0, message});
        log(event::Request{{}, 1, input.view()});
    }

    std::shared_ptr<FailingFile> file = std::make_shared<FailingFile>();
    HeapShelf shelf;
    NodeCore node{{shard_count, first_version, test_module, nullptr, &shelf, {file, 0}}};
    Position position;
    LogIndex executed{};
    std::vector<std::string> faults;
    std::vector<std::string> damages;
};

TEST_F(FailingDisk, WhatAFullOneCannotTakeWaitsInMemoryUntilItCan) {
    file->is_full = true;
    send_more_than_a_run_may();
    EXPECT_THAT(faults, IsEmpty());
    EXPECT_THAT(damages, IsEmpty());
    EXPECT_EQ(executed, position.index);
    file->is_full = false;
    for (int entry = 0; entry < 100; ++entry) log(event::Outage{false});
    EXPECT_GT(file->contents.size(), 7'000'000);
}

TEST_F(FailingDisk, AnyOtherErrorStopsTheCopyAndBlamesNoHandler) {
    file->is_broken = true;
    send_more_than_a_run_may();
    EXPECT_THAT(faults, IsEmpty());
    EXPECT_THAT(damages, ElementsAre("broken"));
    EXPECT_LT(executed, position.index);
}

}  // namespace
}  // namespace tandem::rig
