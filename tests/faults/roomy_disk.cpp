// The gate preloads this into every test, so that no outcome depends on how full the machine's disk is. The disk whose
// device number is in ROOMY_DISK then always has 128 of 256 GiB free. All others tell the truth, so a test that mounts
// a small disk and fills it sees that.
#include <dlfcn.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <cstdlib>

namespace {

// It is read when the library is loaded, since a node later clears its environment.
const dev_t roomy_device = [] {
    const char* const number = std::getenv("ROOMY_DISK");
    return number == nullptr ? 0 : std::strtoull(number, nullptr, 10);
}();

}  // namespace

// AddressSanitizer would refuse to start after another library. Tests keep ASAN_OPTIONS for their own use.
// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" const char* __asan_default_options() {
    return "verify_asan_link_order=0";
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): the C library's names are reserved ones.
extern "C" int statvfs(const char* path, struct statvfs* figures) noexcept {
    const auto next = reinterpret_cast<int (*)(const char*, struct statvfs*)>(::dlsym(RTLD_NEXT, "statvfs"));
    if (next(path, figures) != 0) return -1;
    if (struct stat file{}; ::stat(path, &file) == 0 && file.st_dev == roomy_device) {
        figures->f_blocks = (fsblkcnt_t{256} << 30U) / figures->f_frsize;
        figures->f_bfree = figures->f_bavail = figures->f_blocks / 2;
    }
    return 0;
}
