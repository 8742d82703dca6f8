// Preloaded into a box, this refuses direct writes that a disk with sectors of 16 KiB would refuse.
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): the C library's names are reserved ones.
extern "C" ssize_t pwrite(int file, const void* bytes, size_t size, off_t offset) {
    constexpr size_t sector_bytes = 16384;
    if ((::fcntl(file, F_GETFL) & O_DIRECT) != 0 && (size | static_cast<size_t>(offset)) % sector_bytes != 0) {
        errno = EINVAL;
        return -1;
    }
    return ::syscall(SYS_pwrite64, file, bytes, size, offset);
}
