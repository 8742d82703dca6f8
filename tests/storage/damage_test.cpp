#include <fcntl.h>
#include <sys/resource.h>

#include <csignal>
#include <random>

#include "base/hash.hpp"
#include "io/storage/block.hpp"
#include "io/storage/snapshot_files.hpp"
#include "storage/store_fixture.hpp"

namespace tandem::storage {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::ThrowsMessage;

// While it lives, no file can grow past the limit, as on a full disk.
class FullDisk {
public:
    explicit FullDisk(rlim_t limit) : handler_(std::signal(SIGXFSZ, SIG_IGN)) {
        ::getrlimit(RLIMIT_FSIZE, &before_);
        const rlimit full{limit, before_.rlim_max};
        ::setrlimit(RLIMIT_FSIZE, &full);
    }
    FullDisk(const FullDisk&) = delete;
    FullDisk& operator=(const FullDisk&) = delete;
    ~FullDisk() {
        ::setrlimit(RLIMIT_FSIZE, &before_);
        static_cast<void>(std::signal(SIGXFSZ, handler_));
    }

private:
    void (*handler_)(int);
    rlimit before_{};
};

using DamageTest = StoreFixture;

TEST_F(DamageTest, ATornWriteIsLostWholeAndLaterWritesAreKept) {
    os::File(write_three_blocks(), O_WRONLY).write_at(5 * page_bytes, std::string(page_bytes, '\0'));
    reopen();
    append(1);
    settle();
    reopen();
    EXPECT_EQ(indexes(1), (Indexes{1, 2, 3, 4, 7}));
}

TEST_F(DamageTest, AFlippedBitCostsOnlyItsBlock) {
    flip(write_three_blocks(), 3 * page_bytes);
    reopen();
    EXPECT_EQ(indexes(1), (Indexes{1, 2, 5, 6}));
}

TEST_F(DamageTest, ASegmentCutShortKeepsItsWholeBlocks) {
    fs::resize_file(write_three_blocks(), 4 * page_bytes + 77);
    reopen();
    EXPECT_EQ(indexes(1), range(1, 4));
}

TEST_F(DamageTest, WhatARecycledSegmentHeldDoesNotPassForNew) {
    fs::rename(write_three_blocks(), folder().segment(50));
    reopen();
    EXPECT_EQ(indexes(1), Indexes{});
}

TEST_F(DamageTest, AnOldSegmentIsNotScannedAgainUnlessItsSortedCopyIsDamaged) {
    const fs::path segment = write_three_blocks();
    reopen();
    EXPECT_EQ(indexes(1), range(1, 6));
    flip(segment, 3 * page_bytes);
    EXPECT_EQ(indexes(1), range(1, 6));
    flip(segment, 3 * page_bytes);
    flip(sorted_files().at(0), page_bytes);
    EXPECT_EQ(indexes(1), range(1, 6));
}

TEST_F(DamageTest, AnOldSegmentIsReadWithoutRoomToSortIt) {
    stopped.insert(1);  // Or it would be asked for a snapshot, which would take the entries' place.
    for (int write = 0; write < 3; ++write) {
        append(1, 150'000);
        append(1, 150'000);
        settle();
    }
    store.reset();
    const FullDisk full(200'000);  // Enough for new segments.
    options.journal_bytes = 1;
    reopen();
    EXPECT_EQ(indexes(1), range(1, 6));
    EXPECT_THAT(sorted_files(), testing::IsEmpty());
}

TEST_F(DamageTest, ADamagedIdentityFileCostsNothing) {
    write_three_blocks();
    flip(options.folder / "identity", 17);
    reopen();
    EXPECT_EQ(indexes(1), range(1, 6));
}

TEST_F(DamageTest, AnotherFormatIsRefusedByNumber) {
    store.reset();
    std::string identity = os::read_file(options.folder / "identity");
    identity[offsetof(BlockHeader, format)] = 99;
    const std::uint64_t checksum = hash64(identity.substr(sizeof checksum));
    std::memcpy(identity.data(), &checksum, sizeof checksum);
    os::replace_file(options.folder / "identity", identity);
    EXPECT_THAT([&] { reopen(); }, ThrowsMessage<std::runtime_error>(HasSubstr("disk format 99")));
}

TEST_F(DamageTest, ADamagedSnapshotCountsAsNone) {
    save(1, 5, std::string(10'000, 's'));
    settle();
    flip(snapshot_file(1), 9000);
    EXPECT_EQ(read(1).snapshot_position, Position{});
}

TEST_F(DamageTest, AFullDiskStopsTheJournalForGoodAndLosesNothingSynced) {
    write_three_blocks();
    reopen();
    EXPECT_EQ(indexes(1), range(1, 6));
    {
        const FullDisk full(200'000);
        append(1, 300'000);
        EXPECT_THAT([&] { settle(); }, ThrowsMessage<std::system_error>(HasSubstr("journal-")));
    }
    EXPECT_EQ(synced, 0);
    EXPECT_THROW(store->poll(*this), std::system_error);
    reopen();
    EXPECT_EQ(indexes(1), range(1, 6));
}

TEST_F(DamageTest, ASaveThatFailsHalfWayLeavesTheOldSnapshot) {
    save(1, 4, "older");
    save(1, 5, "old");
    settle();
    {
        const FullDisk full(100 * page_bytes);
        save(1, 6, std::string(200 * page_bytes, 'n'));
        EXPECT_THAT([&] { settle(); }, ThrowsMessage<std::system_error>(HasSubstr("snapshot-")));
    }
    reopen();
    EXPECT_EQ(read(1).snapshot, "old");
}

TEST_F(DamageTest, AMutatedSnapshotIsIntactOrAbsent) {
    const std::string state(3000, 's');
    save(1, 5, state);
    settle();
    const fs::path path = snapshot_file(1);
    std::mt19937 random(1);
    int absent = 0;
    for (int round = 0; round < 300; ++round) {
        const std::size_t offset = random() % (round % 2 == 0 ? 80 : 2 * page_bytes);
        const unsigned bit = random() % 8;
        flip(path, offset, bit);
        if (const auto holdings = load_snapshot(folder(), 1, 1, shelf)) {
            ASSERT_TRUE(holdings->snapshot == state && holdings->snapshot_position == at(5)) << "offset " << offset;
        } else {
            ++absent;
        }
        flip(path, offset, bit);
    }
    EXPECT_GT(absent, 150);
}

TEST(Block, AMutatedFileYieldsExactlyItsUntouchedBlocks) {
    for (unsigned seed = 0; seed < 1000; ++seed) {
        std::mt19937 random(seed);
        std::string file;
        std::vector<std::string> untouched;
        for (int count = 0; count < 5; ++count) {
            const std::string payload(random() % 9000, static_cast<char>(random()));
            Pages block;
            begin_block(block);
            block.append(payload);
            seal_block(block, {7, 1, file.size()});
            if (random() % 2 == 0) {
                untouched.push_back(payload);
            } else {
                char& byte = block.data()[random() % (sizeof(BlockHeader) + (seed % 2 == 0 ? 0 : payload.size()))];
                byte = static_cast<char>(byte ^ static_cast<char>(1 + random() % 255));
            }
            file += block.view();
        }
        std::vector<std::string> found;
        for_each_block(file, 7, 1, [&](const Block& block) { found.emplace_back(block.payload); });
        ASSERT_EQ(found, untouched) << "seed " << seed;
    }
}

TEST_F(DamageTest, FilesWithOtherNamesAreLeftAlone) {
    write_three_blocks();
    const std::vector<std::string> names{"journal-7",     "journal-0000000001.bak", "snapshot-1",   "snapshot-x-1", "-",
                                         "snapshot--1-1", "snapshot-99999999999-1", "snapshot-1-01"};
    for (const std::string& name : names) os::replace_file(options.folder / name, "mine");
    reopen();
    EXPECT_EQ(indexes(1), range(1, 6));
    EXPECT_THAT(folder().list().snapshots, testing::IsEmpty());
    for (const std::string& name : names) EXPECT_EQ(os::read_file(options.folder / name), "mine");
}

}  // namespace
}  // namespace tandem::storage
