#include "control/folder_stamp.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include "base/os/error.hpp"
#include "base/os/file.hpp"

namespace tandem {
namespace {

constexpr const char* file_name = "stamp";

// Of a fixed length, so that it overwrites any other. The device's number is left out, since a reboot can change it.
std::string stamp_for(const os::File& file) {
    struct statx facts {};
    os::checked(::statx(file.fd(), "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &facts), "cannot examine {}",
                file.path().string());
    if ((facts.stx_mask & STATX_BTIME) == 0) facts.stx_btime = {};
    return fmt::format("{:020} {:020}.{:09}\n", facts.stx_ino, facts.stx_btime.tv_sec, facts.stx_btime.tv_nsec);
}

}  // namespace

bool has_own_stamp(const std::filesystem::path& data) {
    try {
        return os::read_file(data / file_name) == stamp_for({data / file_name, O_RDONLY});
    } catch (const std::system_error&) {
        return false;
    }
}

void unstamp_if_moved(const std::filesystem::path& data) {
    // A change within a folder sets both of these times, and renaming it only the second.
    struct stat facts {};
    if (::stat(data.c_str(), &facts) != 0) return;
    if (facts.st_mtim.tv_sec == facts.st_ctim.tv_sec && facts.st_mtim.tv_nsec == facts.st_ctim.tv_nsec) return;
    if (std::filesystem::remove(data / file_name)) os::sync_folder(data);
}

void stamp_folder(const std::filesystem::path& data) {
    const os::File file(data / file_name, O_WRONLY | O_CREAT);
    file.write_at(0, stamp_for(file));
    file.sync();
    os::sync_folder(data);
}

}  // namespace tandem
