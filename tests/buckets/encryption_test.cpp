#include "tools/cli/stores/encryption.hpp"

#include <fcntl.h>
#include <gmock/gmock.h>

#include "support/temp_folder.hpp"
#include "tools/cli/backup/pack_file.hpp"

namespace tandem::cli {
namespace {

using testing::HasSubstr;

struct BackupKeys : testing::Test {
    BackupKey key_of(const std::string& text) const {
        os::replace_file(scratch / "key", text);
        return BackupKey(scratch / "key");
    }

    support::TempFolder scratch;
    const BackupKey key = key_of("0123456789abcdef0123456789abcdef");
};

TEST_F(BackupKeys, IgnoreALastLineBreakAndMustBeLong) {
    EXPECT_EQ(key_of("0123456789abcdef0123456789abcdef\r\n").id(), key.id());
    EXPECT_THAT([&] { return key_of("short\n"); }, testing::ThrowsMessage<std::runtime_error>(HasSubstr("must have")));
}

TEST_F(BackupKeys, OpenNothingThatHasChangedOrMoved) {
    const std::string encrypted = key.encrypt("here", "text");
    EXPECT_NE(key.encrypt("here", "text"), encrypted);
    EXPECT_EQ(key.decrypt("here", encrypted), "text");
    EXPECT_EQ(key.decrypt("there", encrypted), std::nullopt);
    for (std::size_t place = 0; place < encrypted.size(); ++place) {
        std::string changed = encrypted;
        changed[place] ^= 1;
        EXPECT_EQ(key.decrypt("here", changed), std::nullopt);
        EXPECT_EQ(key.decrypt("here", encrypted.substr(0, place)), std::nullopt);
    }
}

TEST_F(BackupKeys, LetAnyPartOfAPackBeRead) {
    constexpr std::size_t block = PackFile::block_bytes;
    std::string text;
    for (int number = 0; text.size() < 3 * block + 5; ++number) text += std::to_string(number);
    PackFile pack(scratch / "pack", O_RDWR | O_CREAT, key);
    pack.append(ByteView(text).substr(0, 2 * block));
    pack.append(ByteView(text).substr(2 * block));
    EXPECT_EQ(pack.size(), text.size());
    std::string read;
    for (const std::size_t offset : {std::size_t{0}, block - 1, block, 3 * block + 1}) {
        ASSERT_TRUE(pack.read(offset, text.size() - offset, read));
        EXPECT_TRUE(read == text.substr(offset)) << offset;
        EXPECT_FALSE(pack.read(offset + 1, text.size() - offset, read));
    }
}

}  // namespace
}  // namespace tandem::cli
