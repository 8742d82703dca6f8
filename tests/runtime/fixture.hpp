// Every story ends with the same check: the backup is byte for byte the primary, and has raised no alarm.
#pragma once

#include <gmock/gmock.h>

#include "runtime/rig.hpp"

namespace tandem::rig {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;
using enum Verb;

class Story : public testing::Test {
protected:
    explicit Story(Protocol protocol = newest_protocol) : rig(first_version, protocol) {}

    void TearDown() override {
        rig.finish_snapshots();
        EXPECT_THAT(rig.divergences, IsEmpty());
        for (ShardId shard = 0; shard < shard_count; ++shard) {
            EXPECT_TRUE(rig.snapshot_of(shard, true) == rig.snapshot_of(shard, false)) << "shard " << shard;
        }
    }

    // Leaves nothing in memory that did not come through a snapshot.
    void restart_from_snapshots() {
        for (int copy = 0; copy < 2; ++copy) {
            for (ShardId shard = 0; shard < shard_count; ++shard) rig.reload_backup(shard);
            rig.fail_over();
        }
    }

    static std::string refusal(const answer::Any& answer) {
        return std::string(std::get<answer::Refused>(answer).detail);
    }

    Rig rig;
    const std::string a = name_on(0);
    const std::string beside_a = name_on(0, 1);
    const std::string b = name_on(1);
    const std::string c = name_on(2);
};

// For a story that holds under the rules of each protocol.
class StoryOfBoth : public Story, public testing::WithParamInterface<Protocol> {
protected:
    StoryOfBoth() : Story(GetParam()) {}
};
inline const auto both_protocols = testing::Values(oldest_protocol, protocol_of_0_7, newest_protocol);

}  // namespace tandem::rig
