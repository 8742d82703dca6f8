#include "bench/loop_disk.hpp"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/mount.h>

#include "base/os/error.hpp"
#include "bench/tools.hpp"

#include <linux/fs.h>

namespace tandem::bench {

LoopDisk::LoopDisk(std::filesystem::path folder) : folder_(std::move(folder)) {
    if (::geteuid() != 0) throw std::runtime_error("this fault needs root, to mount a file system");
    const std::string image = folder_.string() + ".image";
    run_tool({"truncate", "--size=32G", image});
    run_tool({"mkfs.ext4", "-q", image});
    std::filesystem::create_directory(folder_);
    run_tool({"mount", "-o", "loop", image, folder_});
    std::filesystem::remove(image);  // Its space is freed with the mount.
    std::filesystem::remove(folder_ / "lost+found");
    root_.reset(os::checked(::open(folder_.c_str(), O_RDONLY | O_CLOEXEC), "cannot open {}", folder_.string()));
}

LoopDisk::~LoopDisk() {
    thaw();
    ::umount2(folder_.c_str(), MNT_DETACH);
}

void LoopDisk::freeze() const {
    os::checked(::ioctl(root_.get(), FIFREEZE, 0), "cannot freeze {}", folder_.string());
}

void LoopDisk::thaw() const noexcept {
    ::ioctl(root_.get(), FITHAW, 0);
}

}  // namespace tandem::bench
