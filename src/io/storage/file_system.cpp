#include "io/storage/file_system.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>
#include <unistd.h>

#include "base/os/error.hpp"
#include "io/storage/pages.hpp"

namespace tandem::storage {
namespace {

bool lies_in_memory(const std::filesystem::path& folder) {
    struct statfs status {};
    os::checked(::statfs(folder.c_str(), &status), "cannot examine {}", folder.native());
    return status.f_type == TMPFS_MAGIC || status.f_type == RAMFS_MAGIC;
}

// Going through the page cache would not help: a block would share its sector with synced ones, and could tear them.
bool refuses_single_pages(const std::filesystem::path& folder) {
    const os::File trial = direct(os::create_unnamed_file(folder / "trial"));
    Pages page;
    page.append("?");
    page.pad();
    return ::pwrite(trial.fd(), page.data(), page_bytes, page_bytes) < 0 && errno == EINVAL;
}

}  // namespace

void require_fit_file_system(const std::filesystem::path& data, bool allow_volatile) {
    os::create_folder(data);
    if (!allow_volatile && lies_in_memory(data)) {
        throw std::runtime_error(
            fmt::format("{} lies in memory, so a power cut would lose saved inputs: put the data folder on a disk, or "
                        "add --allow-volatile-data if this cluster is only a trial",
                        data.native()));
    }
    if (refuses_single_pages(data)) {
        throw std::runtime_error(
            fmt::format("{} lies on a disk with sectors of more than {} bytes, which the journal cannot use: put the "
                        "data folder on another disk",
                        data.native(), page_bytes));
    }
}

}  // namespace tandem::storage
