// What a primary makes of its backups' word when one of its handlers has failed.
#include <gmock/gmock.h>

#include "replication/stepped_shard.hpp"

namespace tandem::stepped {
namespace {

// Returns the last entry that a backup has acknowledged meanwhile.
LogIndex run_without_statuses(Shard& shard) {
    LogIndex held{};
    for (int turn = 0; turn < 6; ++turn) {
        shard.run(5);
        withhold<peer::Status>(shard.boxes[0]);
        for (const auto& [from, packet] : shard.boxes[0].inbox) {
            wire::for_each_frame<peer::Any>(
                packet, wire::Overloaded{[&](const peer::Ack& ack) { held = ack.held; }, [](const auto& /*other*/) {}});
        }
    }
    return held;
}

TEST(Verdict, ABackupClearsAnEventOnlyOnceItKnowsWhatThePrimaryLeftOutBefore) {
    Shard shard({0, 1, 2});
    Box& primary = shard.boxes[0];
    primary.node_stuck = true;
    shard.submit(outsider, "left out");
    const LogIndex hurried = run_without_statuses(shard);
    shard.submit(outsider, "fails");
    const LogIndex failed = run_without_statuses(shard);
    const std::string transcript = wire::encode(Transcript{hurried, "it waits"});
    primary.tell_lane(from_node::Executed{.index = hurried, .transcripts = transcript, .went_by_clock = hurried});
    primary.tell_lane(from_node::Faulted{.step = {failed}});
    const LogIndex transcribed = run_without_statuses(shard);
    ASSERT_GT(transcribed, failed);

    const auto alerts_once_it_has_passed = [&](LogIndex knows_committed) {
        Buffer packet;
        wire::put_frame<peer::Any>(packet, peer::Status{.term = primary.lane->term_led(0).value(),
                                                        .held = transcribed,
                                                        .unbroken = true,
                                                        .committed = knows_committed,
                                                        .executed = failed,
                                                        .readiness = peer::Readiness::ready});
        primary.inbox.emplace_back(1, packet.view());
        shard.step(0);
        return primary.lane->take_figures().alerts;
    };
    EXPECT_THAT(alerts_once_it_has_passed(failed), testing::IsEmpty());
    EXPECT_THAT(alerts_once_it_has_passed(transcribed), testing::ElementsAre(testing::HasSubstr("not on a backup")));
}

}  // namespace
}  // namespace tandem::stepped
