#include "base/os/file.hpp"

#include <fcntl.h>
#include <gmock/gmock.h>

#include "support/temp_folder.hpp"

namespace tandem::os {
namespace {

namespace fs = std::filesystem;

TEST(File, AReplacementHasItsOwnModeWhateverACrashLeftBehind) {
    const support::TempFolder folder;
    replace_file(folder / "keys", "old", 0644);
    replace_file(folder / "keys.new", "half written", 0644);
    const std::string secret(10'000, 's');
    replace_file(folder / "keys", secret, 0600);
    EXPECT_EQ(read_file(folder / "keys"), secret);
    EXPECT_EQ(fs::status(folder / "keys").permissions(), fs::perms::owner_read | fs::perms::owner_write);
    EXPECT_FALSE(fs::exists(folder / "keys.new"));
}

TEST(File, AFailureNamesTheFileAndTheCause) {
    const support::TempFolder folder;
    EXPECT_THAT([&] { read_file(folder / "absent"); },
                testing::ThrowsMessage<std::system_error>(testing::HasSubstr("absent: No such file")));
}

TEST(File, OneFailureAmongSyncsMadeTogetherIsReported) {
    const support::TempFolder folder;
    const File good(folder.path() / "good", O_WRONLY | O_CREAT);
    const File cannot_be_synced(folder.path() / "good", O_PATH);
    EXPECT_NO_THROW(sync_together(std::array{&good, &good}));
    EXPECT_THROW(sync_together(std::array{&good, &cannot_be_synced, &good}), std::system_error);
    EXPECT_THROW(sync_together(std::array{&good, &cannot_be_synced}), std::system_error);
}

}  // namespace
}  // namespace tandem::os
