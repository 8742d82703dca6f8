// A pack of a folder's single backup. It lies in blocks that are each encrypted alone, so any part of it can be read.
// Without a key the blocks are the bytes themselves.
#pragma once

#include "base/os/file.hpp"
#include "tools/cli/stores/encryption.hpp"

namespace tandem::cli {

class PackFile {
public:
    static constexpr std::size_t block_bytes = std::size_t{64} << 10U;

    // `flags` are those of open(2).
    PackFile(const std::filesystem::path& path, int flags, const BackupKey& key) : file_(path, flags), key_(key) {}

    [[nodiscard]] std::uint64_t size() const;
    // False if some of those bytes are missing, or cannot be decrypted.
    [[nodiscard]] bool read(std::uint64_t offset, std::uint64_t size, std::string& bytes);

    // Only the last bytes of a pack may end within a block. They have left the cache when this returns.
    void append(ByteView bytes);
    void sync() const { file_.sync(); }

private:
    [[nodiscard]] std::uint64_t stored_block_bytes() const { return block_bytes + key_.added_bytes(); }
    [[nodiscard]] std::string name_of(std::uint64_t block) const;
    bool load(std::uint64_t block);

    os::File file_;
    const BackupKey& key_;
    std::uint64_t appended_blocks_ = 0;
    // After a few backups a shard's items lie in short runs, of which one block has many.
    std::optional<std::uint64_t> loaded_;
    std::string block_;
};

}  // namespace tandem::cli
