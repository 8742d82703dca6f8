#include "io/storage/disk_slack.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>

#include "io/storage/pages.hpp"

namespace tandem::storage {
namespace {

using namespace std::chrono_literals;

// 25 lanes share a disk that does one thing at a time. Each logs 13 MB a second in beats, and has endless bulk work.
class DiskSlackTest : public testing::Test {
protected:
    struct Lane {
        DiskSlack slack;
        std::uint64_t gathered = 0;
        std::uint64_t writing = 0;
        Instant write_ends;
        Instant next_piece;
    };
    struct Figures {
        Duration slow_write{};  // One in a hundred took longer.
        double bulk_rate = 0;   // Of all lanes, in MB a second.
    };

    DiskSlackTest() {
        has_work = false;
        run(1s);
        has_work = true;
    }

    Instant use_disk(std::uint64_t bytes) { return free_at = std::max(free_at, now) + Duration(bytes / disk_rate); }

    Figures run(Duration length) {
        constexpr Duration step = 250us;
        std::vector<Duration> writes{Duration{}};
        std::uint64_t bulk_bytes = 0;
        for (const Instant end = now + length; now < end; now += step) {
            for (Lane& lane : lanes) {
                lane.gathered += journal_rate * step.count();
                if (lane.writing != 0 && now >= lane.write_ends)
                    lane.slack.end_write(std::exchange(lane.writing, 0), now);
                if (lane.writing == 0 && lane.gathered != 0 && now.time_since_epoch() % 9ms == 0ms) {
                    lane.slack.begin_write(now);
                    lane.write_ends = use_disk(lane.writing = std::exchange(lane.gathered, 0));
                    writes.push_back(lane.write_ends - now);
                }
                if (!has_work || now < lane.next_piece) continue;
                lane.next_piece = now + lane.slack.rest_before_piece(urgency, now);
                if (lane.next_piece != now) continue;
                lane.slack.note_piece(transfer_bytes);
                lane.next_piece = use_disk(transfer_bytes);
                bulk_bytes += transfer_bytes;
            }
        }
        std::ranges::sort(writes);
        return {writes[writes.size() * 99 / 100],
                static_cast<double>(bulk_bytes) / static_cast<double>(length.count())};
    }

    std::deque<Lane> lanes{25};
    std::uint64_t disk_rate = 2000;
    std::uint64_t journal_rate = 13;
    Urgency urgency = Urgency::routine;
    bool has_work = true;
    Instant now{9s};
    Instant free_at;
};

TEST_F(DiskSlackTest, BulkWorkGetsMuchOfWhatTheJournalsLeave) {
    run(2s);
    const Figures figures = run(10s);
    EXPECT_GT(figures.bulk_rate, 800);
    EXPECT_LT(figures.slow_write, 20ms);
}

TEST_F(DiskSlackTest, ItGivesWayInASlowSpellAndComesBackAfterIt) {
    run(2s);
    disk_rate = 450;
    run(1s);
    const Figures spell = run(20s);
    EXPECT_LT(spell.bulk_rate, 100);
    EXPECT_GT(spell.bulk_rate, 40);
    EXPECT_LT(spell.slow_write, 40ms);
    disk_rate = 2000;
    run(2s);
    EXPECT_GT(run(2s).bulk_rate, 800);
}

TEST_F(DiskSlackTest, WorkThatClientsWaitForDoesNotGiveWay) {
    disk_rate = 450;
    urgency = Urgency::awaited;
    EXPECT_GT(run(10s).slow_write, 150ms);
}

TEST_F(DiskSlackTest, ARepairAndAnOvergrownJournalKeepTheirSharesHoweverSlowTheWritesAre) {
    lanes.resize(1);
    journal_rate = 100;
    disk_rate = 120;
    urgency = Urgency::repair;
    run(2s);
    EXPECT_NEAR(run(10s).bulk_rate, 16, 1);
    urgency = Urgency::routine;
    lanes.front().slack.set_least_share(0.1);
    EXPECT_NEAR(run(10s).bulk_rate, 12, 1);
}

TEST_F(DiskSlackTest, ADiskThatStaysSlowIsUsedAgainWithinTwoMinutes) {
    lanes.resize(1);
    journal_rate = 100;
    disk_rate = 120;
    run(2s);
    EXPECT_LT(run(10s).bulk_rate, 3);
    run(110s);
    EXPECT_GT(run(10s).bulk_rate, 10);
}

TEST_F(DiskSlackTest, NothingIsHeldBackOnceTheJournalsAreIdle) {
    disk_rate = 350;
    run(2s);
    journal_rate = 0;
    run(1s);
    EXPECT_GT(run(2s).bulk_rate, 330);
}

}  // namespace
}  // namespace tandem::storage
