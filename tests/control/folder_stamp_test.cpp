#include "control/folder_stamp.hpp"

#include <gtest/gtest.h>

#include <thread>

#include "support/temp_folder.hpp"

namespace tandem {
namespace {

TEST(FolderStamp, IsLostByAFolderThatWasSetAsideAndPutBack) {
    const support::TempFolder folder;
    const std::filesystem::path data = folder / "data";
    std::filesystem::create_directory(data);
    stamp_folder(data);
    unstamp_if_moved(data);
    EXPECT_TRUE(has_own_stamp(data));

    std::this_thread::sleep_for(std::chrono::milliseconds(50));  // Files' times move in steps.
    std::filesystem::rename(data, folder / "aside");
    std::filesystem::rename(folder / "aside", data);
    unstamp_if_moved(data);
    EXPECT_FALSE(has_own_stamp(data));
}

}  // namespace
}  // namespace tandem
