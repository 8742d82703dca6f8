#include "bench/sync_probe.hpp"

#include <fcntl.h>
#include <unistd.h>

#include "base/os/error.hpp"
#include "base/os/fd.hpp"

namespace tandem::bench {

SyncProbe::SyncProbe(const std::filesystem::path& folder) {
    os::Fd file(os::checked(::open(folder.c_str(), O_TMPFILE | O_WRONLY | O_DSYNC | O_CLOEXEC, 0600),
                            "cannot write in {}", folder.string()));
    thread_ = std::jthread([this, file = std::move(file)](const std::stop_token& stop) {
        while (!stop.stop_requested()) {
            const Instant began = steady_now();
            if (::pwrite(file.get(), "x", 1, 0) == 1) slowest_ = std::max(slowest(), steady_now() - began);
            std::this_thread::sleep_for(std::chrono::milliseconds(100));
        }
    });
}

}  // namespace tandem::bench
