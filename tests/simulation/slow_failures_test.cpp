// An input fails amid slow ones, and the copies' clocks disagree on which inputs there was time for.
#include <gmock/gmock.h>

#include <tandem/tandem.hpp>

#include "module/module.hpp"
#include "tools/sim/cluster.hpp"

namespace tandem::sim {
namespace {

using namespace std::chrono_literals;

struct Drudgery {
    std::atomic<Duration> time{};
    int slow_runs = 0;  // Counts down over all copies.
    int slow_runs_after_failure = 0;
} drudgery;

struct Drudge {
    bool fails = false;
};
TANDEM_FIELDS(Drudge, fails)

struct Drudger {
    std::uint64_t done = 0;

    void on(Context& /*ctx*/, const Drudge& drudge) {
        if (drudge.fails) {
            drudgery.slow_runs += std::exchange(drudgery.slow_runs_after_failure, 0);
            throw std::runtime_error("too hard");
        }
        ++done;
        if (drudgery.slow_runs == 0) return;
        --drudgery.slow_runs;
        drudgery.time = drudgery.time.load() + 2s;
    }
};
TANDEM_FIELDS(Drudger, done)

void define_drudger(Types& types) {
    types.process<Drudger, Drudge>("drudger");
}

class AFailureAmidSlowInputs : public testing::Test {
protected:
    void SetUp() override {
        drudgery.slow_runs = 0;
        drudgery.slow_runs_after_failure = 2;
        client.send(name, encode_message(Drudge{}));
        cluster.run_for(2s);
        primary = cluster.primary_of(name).value();
    }

    void expect_only_the_process_to_park() {
        for (const bool fails : {false, false, false, true}) client.send(name, encode_message(Drudge{fails}));
        cluster.run_for(5s);
        std::string reason;
        client.call(cluster.shard_of(name), request::Read{name}, [&](const answer::Any& answer) {
            reason = std::get<answer::State>(answer).process.parked.value_or(Parking{}).reason;
        });
        cluster.run_for(1s);
        EXPECT_THAT(reason, testing::HasSubstr("too hard"));
        EXPECT_THAT(cluster.alerts(), testing::IsEmpty());
        EXPECT_THAT(cluster.problems(), testing::IsEmpty());
    }

    const std::string name = "drudger/1";
    Cluster cluster{{.module = Module::linked(&module_entry<&define_drudger>), .handler_time = &drudgery.time}};
    Client& client = cluster.add_client("client");
    BoxId primary = 0;
};

TEST_F(AFailureAmidSlowInputs, ForWhichABackupHadNoTimeCostsNoCopy) {
    expect_only_the_process_to_park();
}

// The third member then only logs, and would never give its word.
TEST_F(AFailureAmidSlowInputs, ForWhichTheOnlyBackupHadNoTimeWaitsForNoSpare) {
    ASSERT_EQ(cluster.change(change::SetSpares{.spares = 0, .has_one_backup = true}), std::nullopt);
    cluster.run_for(30s);
    expect_only_the_process_to_park();
}

TEST_F(AFailureAmidSlowInputs, ForWhichThePrimaryHadNoTimeCostsNoCopy) {
    cluster.host(primary)->slow_nodes_down(300ms);  // A backup then runs ahead of the transcripts.
    expect_only_the_process_to_park();
}

}  // namespace
}  // namespace tandem::sim
