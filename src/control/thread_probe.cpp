#include "control/thread_probe.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <string_view>

namespace tandem {

ThreadProbe::ThreadProbe() : stat_("/proc/thread-self/stat", O_RDONLY) {}

// The file begins "ID (NAME) STATE", and only numbers follow.
bool ThreadProbe::is_running() const {
    std::array<char, 64> start{};
    if (::pread(stat_.fd(), start.data(), start.size(), 0) <= 0) return false;
    const std::string_view text(start.data(), start.size());
    const std::size_t name_end = text.rfind(')');
    return name_end != std::string_view::npos && text.substr(name_end).starts_with(") R");
}

}  // namespace tandem
