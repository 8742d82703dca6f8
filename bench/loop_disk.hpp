// A file system of its own for one box, which can be frozen: every write and sync then hangs, as on a dying disk.
#pragma once

#include <filesystem>

#include "base/os/fd.hpp"

namespace tandem::bench {

class LoopDisk {
public:
    // Keeps its image beside the folder. Needs root.
    explicit LoopDisk(std::filesystem::path folder);
    LoopDisk(const LoopDisk&) = delete;
    LoopDisk& operator=(const LoopDisk&) = delete;
    ~LoopDisk();

    void freeze() const;
    // Harmless unless frozen. Processes that hang on the disk cannot even be killed until then.
    void thaw() const noexcept;

private:
    std::filesystem::path folder_;
    os::Fd root_;
};

}  // namespace tandem::bench
