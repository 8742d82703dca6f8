#include "control/map_journal.hpp"

#include <fcntl.h>
#include <gmock/gmock.h>

#include "support/temp_folder.hpp"

namespace tandem {
namespace {

class MapJournalTest : public testing::Test {
protected:
    [[nodiscard]] MapJournal open() const { return {data.path(), config}; }
    void flip(const char* name, std::size_t offset) const {
        const char flipped = static_cast<char>(os::read_file(data / name).at(offset) ^ 0x04);
        os::File(data / name, O_WRONLY).write_at(offset, {&flipped, 1});
    }

    support::TempFolder data;
    BoxConfig config{.cluster_id = 7, .self = 2};
};

TEST_F(MapJournalTest, GivesBackTheLastMapWhetherItGrewOrShrank) {
    EXPECT_EQ(open().found(), "");
    for (const std::size_t size : {10, 200'000, 5, 70'000, 1}) {
        const std::string map(size, static_cast<char>(size));
        open().write(map);
        EXPECT_EQ(open().found(), map);
        EXPECT_EQ(read_journaled_map(data.path()), map);
    }
}

TEST_F(MapJournalTest, AShorterMapLeavesNothingOfTheOneThatItOverwrites) {
    const std::string longer = std::string(100, 'x') + "hush";
    open().write(longer);
    MapJournal journal = open();
    journal.write(longer);
    journal.write("short");
    journal.write("short");
    for (const char* name : {"map.0", "map.1"})
        EXPECT_EQ(os::read_file(data / name).find("hush"), std::string::npos) << name;
}

TEST_F(MapJournalTest, DamageToAnyByteOfTheNewestLeavesTheMapBefore) {
    open().write("first");
    open().write("second");
    const std::size_t length = os::read_file(data / "map.1").find("second") + 6;
    for (std::size_t offset = 0; offset < length; ++offset) {
        flip("map.1", offset);
        EXPECT_EQ(open().found(), "first") << offset;
        flip("map.1", offset);
    }
}

TEST_F(MapJournalTest, ADamagedDiskIsNotTakenForAnEmptyOne) {
    open().write("first");
    open().write("second");
    flip("map.0", 12);
    flip("map.1", 12);
    EXPECT_EQ(open().found(), "");
    EXPECT_TRUE(open().damaged());
}

TEST_F(MapJournalTest, RefusesTheFolderOfAnotherBoxOrCluster) {
    open().write("map");
    const auto reopen = [&] { (void)open(); };
    config.self = 3;
    EXPECT_THAT(reopen, testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("another box")));
    config.cluster_id = 8;
    EXPECT_THAT(reopen, testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("another cluster")));
}

}  // namespace
}  // namespace tandem
