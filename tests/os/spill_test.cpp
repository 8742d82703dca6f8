#include <gmock/gmock.h>

#include <deque>
#include <random>

#include "base/os/spill_file.hpp"
#include "base/spool.hpp"
#include "support/temp_folder.hpp"

namespace tandem {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

// A spool beside a plain queue that says what it should hold.
struct Checked {
    void change_at_random(Spill& spill, std::mt19937& random, bool grows) {
        const std::string record(random() % 16 == 0 ? random() % 1000 : random() % 30, static_cast<char>(random()));
        if (random() % 50 == 0) {
            spool.push_front(record);
            expected.push_front(record);
        } else if (expected.empty() || (random() % 4 != 0) == grows) {
            spool.push_back(spill, record);
            expected.push_back(record);
        } else {
            ASSERT_EQ(spool.front(), expected.front());
            spool.pop_front();
            expected.pop_front();
        }
    }

    void expect_same(Spill& spill) const {
        Buffer saved;
        wire::put(saved, spool.size());
        spool.save(saved);
        ASSERT_EQ(saved.view(), wire::encode(expected));
        Spool<ByteView> loaded;
        wire::Reader reader(saved.view());
        loaded.load(spill, reader);
        std::deque<std::string> seen;
        loaded.for_each([&](ByteView record) { seen.emplace_back(record); });
        ASSERT_EQ(seen, expected);
    }

    Spool<ByteView> spool;
    std::deque<std::string> expected;
};

TEST(Spool, SeveralThatShareARealFileActAsPlainQueues) {
    for (unsigned seed = 0; seed < 10; ++seed) {
        SCOPED_TRACE(seed);
        std::mt19937 random(seed);
        Spill spill({os::spill_file_in(testing::TempDir()), random() % 2000, 1 + random() % 200});
        std::array<Checked, 3> queues;
        for (int phase = 0; phase < 6; ++phase) {
            for (int step = 0; step < 1000; ++step) {
                queues.at(random() % queues.size()).change_at_random(spill, random, phase % 3 == 0);
            }
            for (const Checked& queue : queues) queue.expect_same(spill);
        }
    }
}

class Spilled : public testing::Test {
protected:
    static constexpr std::size_t records = 1000;

    Spilled() {
        for (std::size_t pushed = 0; pushed < records; ++pushed) spool.push_back(spill, record);
    }

    const std::string record = std::string(95, 'x');  // 100 bytes with its lengths.
    std::shared_ptr<HeapSpillFile> file = std::make_shared<HeapSpillFile>();
    Spill spill{{file, 10'000, 1000}};
    Spool<ByteView> spool;
};

TEST_F(Spilled, WhatIsBeyondTheBoundLiesInTheFile) {
    EXPECT_EQ(file->contents.size(), 100'000 - 10'000 - 1000);
}

TEST_F(Spilled, TheFileIsUsedAgainAndEmptiedAtTheEnd) {
    for (std::size_t round = 0; round < 10 * records; ++round) {
        spool.pop_front();
        spool.push_back(spill, record);
    }
    EXPECT_LE(file->contents.size(), 100'000);
    spool.clear();
    EXPECT_EQ(file->contents, "");
}

TEST_F(Spilled, AFlippedBitIsNoticed) {
    file->contents.at(5000) ^= 1;
    EXPECT_THAT([&] { spool.for_each([](ByteView) {}); }, ThrowsMessage<std::runtime_error>(HasSubstr("checksum")));
}

TEST(SpillFile, TwoInOneFolderAreSeparateAndLeaveNoName) {
    const support::TempFolder folder;
    const auto one = os::spill_file_in(folder.path());
    const auto other = os::spill_file_in(folder.path());
    one->write(0, "one");
    other->write(0, "two");
    std::string read(3, ' ');
    one->read(0, read);
    EXPECT_EQ(read, "one");
    EXPECT_TRUE(std::filesystem::is_empty(folder.path()));
}

TEST(SpillFile, AFailureNamesTheFolder) {
    EXPECT_THAT([] { os::spill_file_in("/no/such/folder")->write(0, "x"); },
                ThrowsMessage<std::runtime_error>(HasSubstr("/no/such/folder")));
}

}  // namespace
}  // namespace tandem
