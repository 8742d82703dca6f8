#include "host/node/guard.hpp"

#include <dlfcn.h>
#include <execinfo.h>
#include <fmt/format.h>
#include <sys/resource.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <ctime>
#include <span>

#include "base/check.hpp"
#include "base/os/cpu_clock.hpp"

namespace tandem {
namespace {

using namespace std::chrono_literals;

constexpr std::chrono::nanoseconds cpu_limit = 1s;
constexpr std::chrono::nanoseconds check_interval = 50ms;
constexpr long memory_limit_kib = 1024L * 1024;
// On top of those, while a state is destroyed, loaded or saved. A tree of small numbers is the dearest kind.
constexpr std::chrono::nanoseconds cpu_per_state_kib = 125us;
constexpr long memory_per_state = 32;

struct Crash {
    int signal = 0;
    std::string_view description;
};

constexpr std::array crashes{
    Crash{SIGSEGV, "crashed with a bad memory access or a stack overflow (SIGSEGV)"},
    Crash{SIGBUS, "crashed with a bad memory access (SIGBUS)"},
    Crash{SIGFPE, "crashed on arithmetic, such as a division by zero (SIGFPE)"},
    Crash{SIGILL, "crashed on an illegal instruction (SIGILL)"},
    Crash{SIGTRAP, "crashed on a trap (SIGTRAP)"},
    Crash{SIGABRT, "aborted, as a failed assertion does (SIGABRT)"},
};

// Runs in signal handlers, when the heap may be broken or locked, so it has all its memory from the start.
class Guard {
public:
    void attach(const Activity& activity, NodePipe& pipe) {
        activity_ = &activity;
        pipe_ = &pipe;
        frame_.reserve(2 * reason_.size());
    }

    void on_crash(int signal, const siginfo_t& info) {
        if (reason_size_ != 0) send_and_exit();  // Walking the broken stack has crashed too.
        const bool sent_from_outside = info.si_code <= 0 && info.si_pid != getpid();
        for (const Crash& crash : crashes) {
            if (crash.signal == signal && in_user_code() && !sent_from_outside) report(crash.description);
        }
        std::signal(signal, SIG_DFL);
        std::raise(signal);
    }

    // User code is measured from the first check that finds it running, so it always gets at least its limits.
    void on_check() {
        if (!in_user_code() || reason_size_ != 0) return;
        const std::chrono::nanoseconds cpu = os::cpu_time();
        rusage usage{};
        getrusage(RUSAGE_SELF, &usage);
        if (const std::uint64_t serial = activity_->serial; serial != watched_.serial) {
            watched_ = {serial, cpu, usage.ru_maxrss};
        }
        const auto state_kib = static_cast<long>(activity_->state_bytes / 1024);
        if (usage.ru_maxrss - watched_.peak_kib > memory_limit_kib + memory_per_state * state_kib) {
            report("allocated over 1 GiB of memory");
        }
        if (cpu - watched_.cpu >= cpu_limit + cpu_per_state_kib * state_kib) report("used over 1 s of CPU time");
    }

private:
    struct Watched {
        std::uint64_t serial = 0;
        std::chrono::nanoseconds cpu{};
        long peak_kib = 0;
    };

    [[nodiscard]] bool in_user_code() const { return activity_->running != Activity::Running::runtime; }

    template <class... Arguments>
    void write(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
        const std::span room = std::span(reason_).subspan(reason_size_);
        const auto written = fmt::format_to_n(room.data(), room.size(), format, std::forward<Arguments>(arguments)...);
        reason_size_ += std::min(written.size, room.size());
    }

    [[noreturn]] void report(std::string_view how) {
        if (activity_->in_step()) {
            write("{} on {}: {}", activity_->process, activity_->doing, how);
        } else {
            constexpr std::array<std::string_view, 3> doing{"destroying a process of type", "loading a process of type",
                                                            "saving"};
            const Chore& chore = activity_->chore;
            write("{} {} {}", doing[static_cast<std::size_t>(chore.kind)], chore.subject, how);
        }
        write_stack();
        send_and_exit();
    }

    // As FILE+OFFSET, which `addr2line -Cfe FILE OFFSET` turns into a line of the source.
    void write_stack() {
        std::array<void*, 24> frames{};
        const auto count = static_cast<std::size_t>(backtrace(frames.data(), frames.size()));
        Dl_info own{};
        dladdr(this, &own);
        for (void* const frame : std::span(frames).first(count)) {
            Dl_info place{};
            if (dladdr(frame, &place) == 0 || place.dli_fbase == own.dli_fbase) continue;
            const std::string_view file = place.dli_fname;
            write("\n  at {}+{:#x}", file.substr(file.rfind('/') + 1),
                  static_cast<char*>(frame) - static_cast<char*>(place.dli_fbase));
            if (place.dli_sname != nullptr) write(" {:.100}", place.dli_sname);
        }
    }

    [[noreturn]] void send_and_exit() {
        const ByteView reason(reason_.data(), reason_size_);
        if (activity_->in_step()) {
            wire::put_frame<from_node::Any>(
                frame_, from_node::Faulted{activity_->shard, activity_->generation, activity_->step, reason,
                                           activity_->is_trying_to_save});
            pipe_->send(frame_.view());
        } else {
            pipe_->leave_last_words(activity_->chore.id(), reason);
        }
        _exit(faulted_exit_status);
    }

    const Activity* activity_ = nullptr;
    NodePipe* pipe_ = nullptr;
    Watched watched_;
    std::array<char, 4096> reason_{};
    std::size_t reason_size_ = 0;
    Buffer frame_;
};

Guard& guard() {
    static Guard the_guard;
    return the_guard;
}

void handle(int signal, int flags, void (*handler)(int, siginfo_t*, void*)) {
    struct sigaction action {};
    action.sa_sigaction = handler;
    action.sa_flags = SA_SIGINFO | SA_ONSTACK | SA_RESTART | flags;
    TANDEM_CHECK(sigaction(signal, &action, nullptr) == 0);
    sigset_t only{};
    sigaddset(&only, signal);
    TANDEM_CHECK(pthread_sigmask(SIG_UNBLOCK, &only, nullptr) == 0);  // A blocked mask is inherited from the host.
}

void start_cpu_timer() {
    sigevent event{};
    event.sigev_notify = SIGEV_SIGNAL;
    event.sigev_signo = SIGVTALRM;
    timer_t timer{};
    const itimerspec period{{0, check_interval.count()}, {0, check_interval.count()}};
    TANDEM_CHECK(timer_create(CLOCK_THREAD_CPUTIME_ID, &event, &timer) == 0);
    TANDEM_CHECK(timer_settime(timer, 0, &period, nullptr) == 0);
}

}  // namespace

void guard_user_code(const Activity& activity, NodePipe& pipe) {
    guard().attach(activity, pipe);
    void* frame = nullptr;
    backtrace(&frame, 1);  // Its first call loads the unwinder, which allocates.

    static std::array<char, std::size_t{256} * 1024> spare_stack;  // The usual one may be what overflowed.
    const stack_t stack{spare_stack.data(), 0, spare_stack.size()};
    TANDEM_CHECK(sigaltstack(&stack, nullptr) == 0);
    for (const Crash& crash : crashes) {
        handle(crash.signal, SA_NODEFER, [](int signal, siginfo_t* info, void*) { guard().on_crash(signal, *info); });
    }
    handle(SIGVTALRM, 0, [](int, siginfo_t*, void*) { guard().on_check(); });
    start_cpu_timer();
}

}  // namespace tandem
