#include "control/load_meter.hpp"

#include <gmock/gmock.h>
#include <unistd.h>

#include "base/os/cpu_clock.hpp"
#include "control/machine.hpp"

namespace tandem {
namespace {

using namespace std::chrono_literals;

class LoadMeterTest : public testing::Test {
protected:
    enum class Shard : std::uint8_t { keeps_up, pushes_back, is_stuck, is_led_elsewhere };

    LoadFigures second_in_which(Shard shard, Duration unsynced_for = {}) {
        for (const Instant end = now + 1s; now < end;) {
            now += LoadMeter::interval;
            done += shard == Shard::is_stuck ? 0 : 1;
            const LedShard seen{
                .shard = 7, .events = 50, .done = LogIndex{done}, .pushes_back = shard != Shard::keeps_up};
            meter.look(std::vector(shard == Shard::is_led_elsewhere ? 0 : 1, seen), unsynced_for, now);
        }
        return meter.take(now);
    }
    bool is_overloaded_after_second_in_which(Shard shard) { return second_in_which(shard).shards.at(0).is_overloaded; }

    Instant now{1h};
    std::uint64_t done = 0;
    LoadMeter meter;
};

TEST_F(LoadMeterTest, AnOverloadOutlastsALullAndAHandOver) {
    EXPECT_EQ(second_in_which(Shard::keeps_up).shards.at(0).events_per_second, 500);
    EXPECT_FALSE(is_overloaded_after_second_in_which(Shard::keeps_up));
    EXPECT_TRUE(is_overloaded_after_second_in_which(Shard::pushes_back));
    EXPECT_TRUE(is_overloaded_after_second_in_which(Shard::keeps_up));
    EXPECT_TRUE(is_overloaded_after_second_in_which(Shard::is_led_elsewhere));
    EXPECT_FALSE(is_overloaded_after_second_in_which(Shard::is_led_elsewhere));
    EXPECT_THAT(second_in_which(Shard::is_led_elsewhere).shards, testing::IsEmpty());
}

TEST_F(LoadMeterTest, AShardThatGetsNothingDoneIsNotOverloaded) {
    second_in_which(Shard::keeps_up);
    for (int count = 0; count < 5; ++count) EXPECT_FALSE(is_overloaded_after_second_in_which(Shard::is_stuck));
}

TEST_F(LoadMeterTest, ADiskIsAtItsLimitWhenItsBoxWouldBeTakenDown) {
    EXPECT_EQ(second_in_which(Shard::keeps_up, 5ms).percent, 4);
    EXPECT_EQ(second_in_which(Shard::keeps_up, 2s).percent, 100);
}

TEST_F(LoadMeterTest, AThreadIsAsBusyAsItIsAwake) {
    ThreadGauge gauge;
    const std::vector threads{::gettid(), 0};
    EXPECT_EQ(gauge.read_busiest_percent(threads, now), 0);
    for (const auto end = os::cpu_time() + 60ms; os::cpu_time() < end;) {
    }
    EXPECT_GE(gauge.read_busiest_percent(threads, now + 100ms), 50);
    EXPECT_EQ(gauge.read_busiest_percent(threads, now + 1h), 0);
}

}  // namespace
}  // namespace tandem
