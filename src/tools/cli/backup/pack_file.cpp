#include "tools/cli/backup/pack_file.hpp"

#include <fmt/format.h>

namespace tandem::cli {

std::uint64_t PackFile::size() const {
    const std::uint64_t stored = file_.size();
    const std::uint64_t blocks = (stored + stored_block_bytes() - 1) / stored_block_bytes();
    return stored - std::min(stored, blocks * key_.added_bytes());
}

std::string PackFile::name_of(std::uint64_t block) const {
    return fmt::format("packs/{}/{}", file_.path().filename().string(), block);
}

bool PackFile::load(std::uint64_t block) {
    if (loaded_ == block) return true;
    std::string stored(stored_block_bytes(), '\0');
    stored.resize(file_.read_at(block * stored_block_bytes(), stored));
    std::optional<std::string> plain = key_.decrypt(name_of(block), std::move(stored));
    if (!plain) return false;
    block_ = std::move(*plain);
    loaded_ = block;
    return true;
}

bool PackFile::read(std::uint64_t offset, std::uint64_t size, std::string& bytes) {
    if (const std::uint64_t all = this->size(); size > all || offset > all - size) return false;
    if (!key_) {
        bytes.resize(size);
        return file_.read_at(offset, bytes) == size;
    }
    for (bytes.clear(); bytes.size() < size;) {
        const std::uint64_t at = offset + bytes.size();
        if (!load(at / block_bytes) || at % block_bytes >= block_.size()) return false;
        bytes.append(block_, at % block_bytes, size - bytes.size());
    }
    return true;
}

void PackFile::append(ByteView bytes) {
    const std::uint64_t start = appended_blocks_ * stored_block_bytes();
    std::string stored;
    for (std::size_t at = 0; at < bytes.size(); at += block_bytes)
        stored += key_.encrypt(name_of(appended_blocks_++), bytes.substr(at, block_bytes));
    file_.write_at(start, stored);
    file_.write_back(start, stored.size());
}

}  // namespace tandem::cli
