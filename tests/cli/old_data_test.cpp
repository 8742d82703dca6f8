#include "tools/cli/migration/old_data.hpp"

#include <gtest/gtest.h>

#include "base/os/checksum.hpp"
#include "io/storage/block.hpp"
#include "io/storage/disk_store.hpp"
#include "support/temp_folder.hpp"

namespace tandem::cli {
namespace {

// A folder with no map has every header looked at, as at the first start after an upgrade.
TEST(OldData, AHeaderSaysThatAFileIsOldOnlyIfItsChecksumAgrees) {
    const support::TempFolder data;
    const storage::Folder lane{storage::lane_folder(data.path(), 0), 7};
    os::create_folder(lane.path);
    const std::vector<std::tuple<std::filesystem::path, storage::Serial, std::size_t>> files{
        {lane.path / "identity", 0, 0}, {lane.segment(1), 1, 3 * page_bytes}, {lane.snapshot(0, 1), 1, 20}};
    for (const auto& [path, serial, length] : files) {
        SCOPED_TRACE(path);
        storage::Pages block;
        storage::begin_block(block);
        block.append(std::string(length, 'x'));
        storage::seal_block(block, {lane.cluster, serial, 0});
        std::string bytes(block.view().substr(0, sizeof(storage::BlockHeader) + length));
        bytes[offsetof(storage::BlockHeader, format)] = 2;
        os::replace_file(path, bytes);
        EXPECT_EQ(find_old_data(data.path(), {.cluster_id = lane.cluster}), std::nullopt);

        const std::uint64_t checksum = os::checksum(ByteView(bytes).substr(sizeof checksum));
        std::memcpy(bytes.data(), &checksum, sizeof checksum);
        os::replace_file(path, bytes);
        EXPECT_NE(find_old_data(data.path(), {.cluster_id = lane.cluster}), std::nullopt);
        std::filesystem::remove(path);
    }
}

}  // namespace
}  // namespace tandem::cli
