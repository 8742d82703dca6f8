// Preloaded into a box, this makes each synced write take the milliseconds in the file named by FALSE_DISK, which the
// driver changes at will. etcd makes its own system calls, and so keeps a sound disk.
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdarg>
#include <thread>
#include <vector>

#include "dial.hpp"

namespace {

std::chrono::milliseconds delay() {
    static const Dial dial("FALSE_DISK");
    return std::chrono::milliseconds(dial.value());
}

// Before a node clears its environment.
[[maybe_unused]] const auto first_reading = delay();

// Looks again and again, so that a stuck disk can come free.
void await_disk() {
    const auto began = std::chrono::steady_clock::now();
    while (std::chrono::steady_clock::now() - began < delay()) ::usleep(1000);
}

template <typename... Arguments>
long real_syscall(long number, Arguments... arguments) {
    static const auto next = reinterpret_cast<long (*)(long, ...)>(::dlsym(RTLD_NEXT, "syscall"));
    return next(number, arguments...);
}

// The caller goes on at once, as it would with a real disk. Only the completion is late.
void submit_later(long context, long count, iocb* const* requests) {
    std::vector<iocb> copies(static_cast<std::size_t>(count));
    std::transform(requests, requests + count, copies.begin(), [](const iocb* request) { return *request; });
    std::thread([context, copies] {
        await_disk();
        for (const iocb& copy : copies) {
            const iocb* request = &copy;
            real_syscall(SYS_io_submit, context, 1L, &request);
        }
    }).detach();
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): the C library's names are reserved ones.
extern "C" int fsync(int file) {
    await_disk();
    return static_cast<int>(real_syscall(SYS_fsync, file));
}

extern "C" int fdatasync(int file) {
    await_disk();
    return static_cast<int>(real_syscall(SYS_fdatasync, file));
}

extern "C" ssize_t pwrite(int file, const void* bytes, size_t size, off_t offset) {
    if (delay().count() > 0 && (::fcntl(file, F_GETFL) & (O_DSYNC | O_DIRECT)) != 0) await_disk();
    return real_syscall(SYS_pwrite64, file, bytes, size, offset);
}

extern "C" long syscall(long number, ...) noexcept {
    std::array<long, 6> words{};
    std::va_list arguments;
    va_start(arguments, number);
    for (long& word : words) word = va_arg(arguments, long);
    va_end(arguments);
    if (number != SYS_io_submit || delay().count() == 0)
        return real_syscall(number, words[0], words[1], words[2], words[3], words[4], words[5]);
    submit_later(words[0], words[1], reinterpret_cast<iocb* const*>(words[2]));  // NOLINT(performance-no-int-to-ptr)
    return words[1];
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
