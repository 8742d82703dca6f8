#include "tools/cli/backup/progress.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

namespace tandem::cli {
namespace {

constexpr std::string_view wipe_line = "\r\x1b[K";
constexpr std::size_t bar_width = 30;
constexpr Duration drawing_gap = std::chrono::milliseconds(100);

}  // namespace

Progress::Progress(std::string task, std::uint64_t total) : task_(std::move(task)), total_(total) {
    advance(0);
}

Progress::~Progress() {
    if (is_shown()) std::fputs(wipe_line.data(), stderr);
}

bool Progress::is_shown() {
    return ::isatty(STDERR_FILENO) == 1;
}

void Progress::advance(std::uint64_t by) {
    const std::lock_guard lock(mutex_);
    done_ += by;
    const Instant now = steady_now();
    if (now - drawn_ < drawing_gap) return;
    drawn_ = now;
    if (!is_shown()) return;
    const double share =
        std::min(1.0, static_cast<double>(done_) / static_cast<double>(std::max<std::uint64_t>(total_, 1)));
    const double seconds = std::chrono::duration<double>(now - began_).count();
    const std::string left = done_ == 0 ? "" : fmt::format(", {:.0f} s left", seconds * (1 - share) / share);
    const std::string bar(static_cast<std::size_t>(share * bar_width), '#');
    fmt::print(stderr, "{}{} [{:<{}}] {:.0f}%{}", wipe_line, task_, bar, bar_width, 100 * share, left);
}

}  // namespace tandem::cli
