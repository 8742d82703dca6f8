#include "storage/bad_sector.hpp"

#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>

#include "base/os/error.hpp"
#include "base/page.hpp"

namespace {

struct BadSector {
    std::atomic<ino_t> file = 0;
    std::atomic<off_t> offset = 0;
    std::atomic<int> error = 0;  // Zero holds a read instead.
    std::atomic<bool> holds_read = false;
} bad_sector;

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): the C library's names are reserved ones.
extern "C" ssize_t pread(int file, void* bytes, size_t size, off_t offset) {
    struct stat status {};
    const bool includes_it = offset <= bad_sector.offset && bad_sector.offset < offset + static_cast<off_t>(size);
    if (includes_it && ::fstat(file, &status) == 0 && status.st_ino == bad_sector.file) {
        if (bad_sector.error != 0) {
            errno = bad_sector.error;
            return -1;
        }
        bad_sector.file = 0;
        bad_sector.holds_read = true;
        bad_sector.holds_read.wait(true);
    }
    return ::syscall(SYS_pread64, file, bytes, size, offset);
}

namespace tandem::storage {

void spoil(const std::filesystem::path& path, std::size_t page, int error) {
    struct stat status {};
    os::checked(::stat(path.c_str(), &status), "cannot examine {}", path.native());
    bad_sector.offset = static_cast<off_t>(page * page_bytes);
    bad_sector.error = error;
    bad_sector.file = status.st_ino;
}

void hold_next_read(const std::filesystem::path& path, std::size_t page) {
    spoil(path, page, 0);
}

bool is_read_held() {
    return bad_sector.holds_read;
}

void mend_sector() {
    bad_sector.file = 0;
    bad_sector.holds_read = false;
    bad_sector.holds_read.notify_all();
}

}  // namespace tandem::storage
