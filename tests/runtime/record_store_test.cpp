#include "runtime/state/record_store.hpp"

#include <gtest/gtest.h>

#include <random>

#include "runtime/state/sweep_mark.hpp"

namespace tandem::runtime {
namespace {

using namespace std::chrono_literals;

class FillableFile final : public HeapSpillFile {
public:
    void write(std::uint64_t offset, ByteView bytes) override {
        if (offset + bytes.size() > room) throw std::runtime_error("no space is left");
        HeapSpillFile::write(offset, bytes);
    }

    std::size_t room = std::numeric_limits<std::size_t>::max();
};

class StoredRecords : public testing::Test {
protected:
    static constexpr std::size_t run_bytes = 1000;
    static constexpr std::size_t budget = 5 * run_bytes;

    void add(const std::string& record) { kept.emplace_back(store.add(open, record), record); }
    void fill(char with) {
        for (int count = 0; count < 100; ++count) add(std::string(200, with));
    }
    void release_all() {
        for (const auto& [address, record] : std::exchange(kept, {})) store.release(address);
        store.close(open);
    }
    [[nodiscard]] bool reads_all() {
        return std::ranges::all_of(kept, [&](const auto& each) {
            Buffer read;
            store.read(each.first, read);
            return read.view() == each.second;
        });
    }

    std::shared_ptr<FillableFile> file = std::make_shared<FillableFile>();
    RecordStore store{{file, budget, run_bytes}};
    RecordStore::RunNumber open = 0;
    std::vector<std::pair<RecordStore::Address, std::string>> kept;
};

TEST_F(StoredRecords, OfAnySizeComeBackAndStayWithinTheBudget) {
    std::mt19937 random(1);
    for (int round = 0; round < 3000; ++round) {
        std::string record(random() % 10 == 0 ? random() % (3 * run_bytes) : random() % 40, '\0');
        for (char& byte : record) byte = static_cast<char>(random());
        add(record);
        ASSERT_LE(store.memory().resident(), budget + run_bytes);
        if (random() % 2 == 0) continue;
        const auto gone = kept.begin() + static_cast<std::ptrdiff_t>(random() % kept.size());
        store.release(gone->first);
        kept.erase(gone);
    }
    EXPECT_GT(store.memory().on_disk, 10 * budget);
    EXPECT_TRUE(reads_all());
    std::ranges::shuffle(kept, random);
    EXPECT_TRUE(reads_all());
    release_all();
    EXPECT_EQ(store.memory().resident() + store.memory().on_disk, 0);
    EXPECT_EQ(file->contents, "");
}

TEST_F(StoredRecords, StayInMemoryWhileTheDiskIsFull) {
    file->room = 2 * run_bytes;
    add(std::string(2500, 'a'));
    fill('b');
    EXPECT_GT(store.memory().resident(), 2 * budget);
    EXPECT_TRUE(reads_all());
    file->room = 100 * run_bytes;
    for (int entry = 0; entry < 1000; ++entry) store.write_out();
    EXPECT_LE(store.memory().resident(), budget);
    EXPECT_TRUE(reads_all());
}

TEST_F(StoredRecords, AreNotReadFromADamagedFile) {
    fill('a');
    file->contents[100] ^= 1;
    EXPECT_THROW(std::ignore = reads_all(), std::runtime_error);
}

TEST_F(StoredRecords, AreNotMistakenForWhatTheirPageHeldBefore) {
    fill('a');
    const std::string earlier = file->contents;
    release_all();
    fill('b');
    file->contents = earlier;
    EXPECT_THROW(std::ignore = reads_all(), std::runtime_error);
}

TEST(SweepMark, IsNeverLateAndSeldomEarly) {
    std::mt19937_64 random(1);
    for (int round = 0; round < 10'000; ++round) {
        const WallTime now(Duration(random() % (std::uint64_t{1} << 51U)));
        const WallTime expiry = now - 1h + Duration(random() % Duration(30h).count());
        const SweepMark mark(expiry, now);
        ASSERT_TRUE(mark.is_due(std::max(expiry, now)));
        ASSERT_TRUE(mark.is_due(std::max(expiry, now) + 1h));
        ASSERT_TRUE(expiry - 9s < now || !mark.is_due(expiry - 9s));
        ASSERT_TRUE(SweepMark(now + 1000h, now).is_due(now + 40h));
        ASSERT_FALSE(SweepMark(WallTime::max(), now).is_due(expiry));
    }
}

}  // namespace
}  // namespace tandem::runtime
