#include "base/os/spill_file.hpp"

#include <fcntl.h>

#include <optional>
#include <tuple>

#include "base/os/file.hpp"

namespace tandem::os {
namespace {

class UnnamedFile final : public SpillFile {
public:
    explicit UnnamedFile(std::filesystem::path folder) : folder_(std::move(folder)) {}

    void write(std::uint64_t offset, ByteView bytes) override { file().write_at(offset, bytes); }
    // A short read fails the page's checksum.
    void read(std::uint64_t offset, std::span<char> into) override { std::ignore = file().read_at(offset, into); }
    void prefetch(std::uint64_t offset, std::size_t length) override {
        ::posix_fadvise(file().fd(), static_cast<off_t>(offset), static_cast<off_t>(length), POSIX_FADV_WILLNEED);
    }
    void wipe(std::uint64_t offset, std::size_t length) override {
        constexpr int punch = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE;
        if (::fallocate(file().fd(), punch, static_cast<off_t>(offset), static_cast<off_t>(length)) == 0) return;
        SpillFile::wipe(offset, length);
    }
    void clear() noexcept override { file_.reset(); }

private:
    const File& file() {
        if (!file_) file_ = create_unnamed_file(folder_ / "spill");
        return *file_;
    }

    std::filesystem::path folder_;
    std::optional<File> file_;
};

}  // namespace

std::shared_ptr<SpillFile> spill_file_in(std::filesystem::path folder) {
    return std::make_shared<UnnamedFile>(std::move(folder));
}

}  // namespace tandem::os
