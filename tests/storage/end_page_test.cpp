// What a disk says of its last writes when the power has failed before the high-water mark caught up with them.
#include <thread>

#include "base/page.hpp"
#include "storage/store_fixture.hpp"

namespace tandem::storage {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr std::size_t sector = 512;
constexpr std::size_t last_block = 4 * page_bytes;  // Each block has two pages.
constexpr std::size_t last_end_page = 6 * page_bytes;

// The first segment has three writes, of which the mark knows none.
class EndPageTest : public StoreFixture {
protected:
    void SetUp() override {
        read(1);
        // Until the mark on disk has all that the store had to say at its start.
        const std::uint64_t age = store->confide_in({});
        while (store->age().now < age) std::this_thread::sleep_for(1ms);
        marks = {os::read_file(folder().high_water(0)), os::read_file(folder().high_water(1))};
        for (int write = 0; write < 3; ++write) {
            before_last = os::read_file(folder().segment(1));
            append(1, 6000);
            settle();
        }
        store.reset();
        after_last = os::read_file(folder().segment(1));
        fs::copy(options.folder, data / "at-the-cut");
    }

    TailLoss loss_with(const std::string& first_segment) {
        store.reset();
        fs::remove_all(options.folder);
        fs::copy(data / "at-the-cut", options.folder);
        for (const std::uint64_t turn : {0U, 1U}) os::replace_file(folder().high_water(turn), marks.at(turn));
        os::replace_file(folder().segment(1), first_segment);
        reopen();
        return read(1).tail_loss();
    }

    [[nodiscard]] std::string wiped(std::size_t from, std::size_t bytes, char with = '\0') const {
        return std::string(after_last).replace(from, bytes, bytes, with);
    }

    std::array<std::string, 2> marks;
    std::string before_last;
    std::string after_last;
};

TEST_F(EndPageTest, AWriteThatLandedWholeOrNotAtAllRaisesNoDoubt) {
    EXPECT_EQ(loss_with(after_last), TailLoss::none);
    EXPECT_EQ(indexes(1), range(1, 3));
    EXPECT_EQ(loss_with(before_last), TailLoss::none);
    EXPECT_EQ(indexes(1), range(1, 2));
}

TEST_F(EndPageTest, NoTearPassesForDamageAndNoneCostsAnEarlierWrite) {
    std::mt19937 random(1);  // NOLINT(cert-msc*): the seed is fixed on purpose.
    for (std::size_t round = 0; round < 48; ++round) {
        std::string torn = after_last;
        for (std::size_t each = 0; each < 24; ++each) {
            // First each sector alone is missing, and then any of them.
            const std::size_t at = last_block + each * sector;
            if (round < 24 ? each == round : random() % 2 == 0) torn.replace(at, sector, before_last, at, sector);
        }
        EXPECT_NE(loss_with(torn), TailLoss::certain) << round;
        EXPECT_THAT(indexes(1), testing::IsSupersetOf(range(1, 2))) << round;
    }
}

TEST_F(EndPageTest, AFlippedBitInTheLastWriteIsACertainLoss) {
    for (const std::size_t at : {0, 9, 33, 50, 60, 700, 4096, 6050}) {
        std::string flipped = after_last;
        flipped.at(last_block + at) ^= 4;
        EXPECT_EQ(loss_with(flipped), TailLoss::certain) << at;
    }
}

TEST_F(EndPageTest, WipedWritesNeverPassForAWholeJournal) {
    for (const char with : {'\0', 'x'}) {
        EXPECT_EQ(loss_with(wiped(last_block + page_bytes, sector, with)), TailLoss::torn);
        EXPECT_EQ(loss_with(wiped(last_block, 3 * page_bytes, with)), TailLoss::torn);
        EXPECT_EQ(loss_with(wiped(0, last_end_page + page_bytes, with)), TailLoss::torn);
        // Each of these leaves a trace of a later write than the first that is lost.
        EXPECT_EQ(loss_with(wiped(0, last_end_page, with)), TailLoss::certain);
        EXPECT_EQ(
            loss_with(
                wiped(3 * page_bytes, sector, with).replace(5 * page_bytes, 2 * page_bytes, 2 * page_bytes, with)),
            TailLoss::certain);
    }
}

TEST_F(EndPageTest, ATearIsOwnedUpToThroughRestartsUntilALaterTerm) {
    EXPECT_EQ(loss_with(wiped(last_block, 3 * page_bytes)), TailLoss::torn);
    append(1);
    settle();
    for (int run = 0; run < 2; ++run) {
        reopen();
        EXPECT_EQ(read(1).tail_loss(), TailLoss::torn);
    }
    const Position later{Term{2}, LogIndex{3}};
    appended = store->append(1, later, wire::encode(Entry{1, later}));
    settle();
    EXPECT_EQ(read(1).tail_loss(), TailLoss::none);
    reopen();
    EXPECT_EQ(read(1).tail_loss(), TailLoss::none);
}

using OneSyncTest = StoreFixture;

TEST_F(OneSyncTest, WritesShareAMarkAndRestartsAcrossSegmentsRaiseNoDoubt) {
    read(1);
    const std::uint64_t age = store->age().now;
    for (int write = 0; write < 200; ++write) {
        append(1);
        settle();
    }
    EXPECT_LT(store->age().now - age, 100U);
    EXPECT_GT(store->recent_syncs().median, Duration{});
    EXPECT_GE(store->recent_syncs().slow, store->recent_syncs().median);
    reopen();
    EXPECT_EQ(read(1).tail_loss(), TailLoss::none);
}

// A program that knows no end page may be the next to open the disk.
TEST_F(OneSyncTest, BeforeProtocol9EachWriteWaitsForItsMark) {
    protocol = protocol_of_0_6 - 1;
    reopen();
    for (int write = 0; write < 20; ++write) {
        const std::uint64_t age = store->age().now;
        append(1);
        settle();
        EXPECT_GT(store->age().now, age);
    }
}

}  // namespace
}  // namespace tandem::storage
