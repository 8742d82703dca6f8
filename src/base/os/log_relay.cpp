#include "base/os/log_relay.hpp"

#include <fcntl.h>
#include <poll.h>
#include <pthread.h>

#include <algorithm>
#include <array>
#include <atomic>

#include "base/os/error.hpp"

namespace tandem::os {
namespace {

constexpr std::size_t most_queued = std::size_t{1} << 20U;
constexpr std::size_t longest_line = std::size_t{64} << 10U;

std::atomic<std::uint64_t> lines_dropped = 0;

std::uint64_t count_as_dropped(std::string_view lines) {
    const auto count = static_cast<std::uint64_t>(std::ranges::count(lines, '\n'));
    lines_dropped += count;
    return count;
}

// Returns what could not be written, as to a full disk or a closed pipe.
std::string_view write_all(int descriptor, std::string_view text) {
    while (!text.empty()) {
        const ssize_t written = ::write(descriptor, text.data(), text.size());
        if (written < 0 && errno != EAGAIN && errno != EINTR) break;
        pollfd room{descriptor, POLLOUT, 0};
        if (written < 0) ::poll(&room, 1, -1);
        text.remove_prefix(static_cast<std::size_t>(std::max<ssize_t>(written, 0)));
    }
    return text;
}

void run_for_good(const char* name, auto work) {
    std::thread thread(work);
    ::pthread_setname_np(thread.native_handle(), name);
    thread.detach();
}

}  // namespace

LogRelay::LogRelay(int descriptor) : destination_(::fcntl(descriptor, F_DUPFD_CLOEXEC, STDERR_FILENO + 1)) {
    std::array<int, 2> ends{};
    checked(::pipe2(ends.data(), O_CLOEXEC), "cannot create a pipe for the log");
    source_.reset(ends[0]);
    checked(::dup2(Fd(ends[1]).get(), descriptor), "cannot redirect the log");
    run_for_good("log-in", [this] { collect(); });
    run_for_good("log-out", [this] { pass_on(); });
}

void LogRelay::add(std::string_view lines) {
    const std::lock_guard lock(mutex_);
    if (queued_.size() < most_queued) {
        queued_ += lines;
        changed_.notify_all();
    } else {
        unreported_drops_ += count_as_dropped(lines);
    }
}

void LogRelay::drain(Duration limit) {
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, limit, [&] { return queued_.empty() && !writing_; });
}

void LogRelay::collect() {
    std::array<char, 4096> chunk{};
    std::string text;
    for (ssize_t count = 0; (count = TEMP_FAILURE_RETRY(::read(source_.get(), chunk.data(), chunk.size()))) > 0;) {
        text.append(chunk.data(), static_cast<std::size_t>(count));
        if (text.size() > longest_line) text += '\n';
        const std::size_t whole_lines = text.rfind('\n') + 1;
        add(std::string_view(text).substr(0, whole_lines));
        text.erase(0, whole_lines);
    }
}

void LogRelay::pass_on() {
    std::unique_lock lock(mutex_);
    for (;;) {
        changed_.wait(lock, [&] { return !queued_.empty(); });
        std::string text = std::exchange(queued_, {});
        if (const std::uint64_t drops = std::exchange(unreported_drops_, 0); drops > 0) {
            text += fmt::format("{} lines were dropped here, because nothing read this log\n", drops);
        }
        writing_ = true;
        lock.unlock();
        count_as_dropped(write_all(destination_.get(), text));
        lock.lock();
        writing_ = false;
        changed_.notify_all();
    }
}

std::uint64_t log_lines_dropped() {
    return lines_dropped;
}

}  // namespace tandem::os
