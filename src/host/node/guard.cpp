#include "host/node/guard.hpp"

#include <dlfcn.h>
#include <execinfo.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <malloc.h>
#include <ucontext.h>
#include <unistd.h>

#include <array>
#include <charconv>
#include <csignal>
#include <ctime>
#include <span>

#include "base/check.hpp"
#include "base/os/cpu_clock.hpp"
#include "base/os/file.hpp"
#include "base/page.hpp"
#include "host/node/clean_crash.hpp"
#include "host/node/seal.hpp"
#include "runtime/execute/cpu_samples.hpp"

namespace tandem {
namespace {

using namespace std::chrono_literals;

constexpr std::chrono::nanoseconds check_interval = CpuSamples::interval;  // A handler can fill 100 MiB in this time.
// On top of the limits, while a state is destroyed, loaded or saved. A tree of small numbers is the dearest kind.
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

constexpr std::string_view changed_global =
    "changed a global or static, memory that one points to, or a shared table. Only a process's fields may change";

// Without what is mapped from files or shared with the host.
long resident_kib(const os::File& statm) {
    std::array<char, 128> text{};
    const char* const end = text.data() + std::max<ssize_t>(::pread(statm.fd(), text.data(), text.size(), 0), 0);
    std::array<long, 3> pages{};  // Mapped, resident, and backed by a file.
    const char* at = text.data();
    for (long& count : pages) at = std::min(std::from_chars(at, end, count).ptr + 1, end);
    return (pages[1] - pages[2]) * static_cast<long>(page_bytes / 1024);
}

void before_change(Activity::Running next);

// Runs in signal handlers, when the heap may be broken or locked, so it has all its memory from the start.
class Guard {
public:
    void attach(const Activity& activity, NodePipe& pipe, const GuardOptions& options) {
        activity_ = &activity;
        activity.cpu_samples = &cpu_samples_;
        pipe_ = &pipe;
        options_ = options;
        too_much_memory_ =
            fmt::format("allocated over {}{}", static_cast<double>(options.memory_limit_mib) / 1024, over_memory_limit);
        if (options.traces) activity.before_change = before_change;
        frame_.reserve(2 * reason_.size());
    }

    [[nodiscard]] const std::atomic<Duration>& handler_time() const { return handler_time_; }

    void on_crash(int signal, const siginfo_t& info, const ucontext_t& context) {
        if (reason_size_ != 0) send_and_exit();  // Walking the broken stack has crashed too.
        constexpr greg_t fault_was_a_write = 2;
        const greg_t* const registers = context.uc_mcontext.gregs;
        if (signal == SIGSEGV && info.si_code == SEGV_ACCERR && (registers[REG_ERR] & fault_was_a_write) != 0 &&
            is_sealed(info.si_addr)) {
            activity_->before_change = before_change;
            if (unseal_page(info.si_addr, std::bit_cast<const void*>(registers[REG_RIP]))) return;
            if (in_user_code()) report(changed_global);
        }
        const bool sent_from_outside = info.si_code <= 0 && info.si_pid != getpid();
        for (const Crash& crash : crashes) {
            if (crash.signal != signal || !in_user_code() || sent_from_outside) continue;
            const std::span stack = describe(crash.description);
            if (activity_->recovery == nullptr || !is_clean_crash(info, context, stack)) send_and_exit();
            activity_->crash_reason = {reason_.data(), std::exchange(reason_size_, 0)};
            siglongjmp(*activity_->recovery, 1);
        }
        std::signal(signal, SIG_DFL);
        std::raise(signal);
    }

    // User code is measured from the first check that finds it running, so it always gets at least its limits.
    void on_check() {
        if (!in_user_code() || is_trimming_ || reason_size_ != 0) return;
        if (activity_->in_step()) {
            cpu_samples_.add(activity_->process, steady_now());
            handler_time_ = handler_time_.load() + CpuSamples::interval;
        }
        const std::chrono::nanoseconds cpu = os::cpu_time();
        const long resident = resident_kib(statm_) - static_cast<long>(*activity_->unspilled_bytes / 1024);
        if (const std::uint64_t serial = activity_->serial; serial != watched_.serial) {
            watched_ = {serial, cpu, resident};
        }
        const long memory_limit_kib = options_.memory_limit_mib * 1024;
        const long grown_kib = resident - watched_.resident_kib;
        if (grown_kib > memory_limit_kib / 32 && activity_->in_step()) {
            must_trim_ = true;
            activity_->before_change = before_change;
        }
        const auto state_kib = static_cast<long>(activity_->state_bytes / 1024);
        if (grown_kib > memory_limit_kib + memory_per_state * state_kib) {
            report(too_much_memory_);
        }
        if (cpu - watched_.cpu >= activity_->cpu_limit + cpu_per_state_kib * state_kib) report_loop();
        if (!activity_->in_step()) return;
        sampled_ = {.serial = activity_->serial, .cpu = os::cpu_time()};
        activity_->before_change = before_change;
    }

    // Not in a signal handler.
    void on_change(Activity::Running next) {
        if (!options_.traces) activity_->before_change = nullptr;
        if (activity_->in_step() && sampled_.serial == activity_->serial)
            cpu_samples_.end_step(os::cpu_time() - sampled_.cpu);
        if (const void* const instruction = reseal_pages(); instruction != nullptr && in_user_code()) {
            write_reason(activity_->running, changed_global);
            write_frame(instruction);
            send_and_exit();
        }
        // Or the next event could fill what this one freed, and the node would not be seen to grow.
        if (must_trim_) {
            is_trimming_ = true;
            ::malloc_trim(0);
            must_trim_ = is_trimming_ = false;
        }
        if (options_.traces) trace(next);
    }

private:
    struct Watched {
        std::uint64_t serial = 0;
        std::chrono::nanoseconds cpu{};
        long resident_kib = 0;
    };

    [[nodiscard]] bool in_user_code() const { return activity_->running != Activity::Running::runtime; }

    template <class... Arguments>
    void write(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
        const std::span room = std::span(reason_).subspan(reason_size_);
        const auto written = fmt::format_to_n(room.data(), room.size(), format, std::forward<Arguments>(arguments)...);
        reason_size_ += std::min(written.size, room.size());
    }

    void trace(Activity::Running next) {
        if (next == Activity::Running::runtime) return pipe_->note_running(0);
        const std::array<std::uint64_t, 3> step{activity_->shard, static_cast<std::uint64_t>(activity_->step.index),
                                                activity_->step.ordinal};
        const std::uint64_t id = next == Activity::Running::chore
                                     ? activity_->chore.id()
                                     : hash64({reinterpret_cast<const char*>(&step), sizeof step});
        pipe_->note_running(id);
        if (id != options_.fatal) return;
        write_reason(next, "had its node killed again and again, as happens when the system runs out of memory");
        send_and_exit();
    }

    // Writes the reason with the stack, and returns the stack.
    std::span<void*> describe(std::string_view how) {
        write_reason(activity_->running, how);
        const auto count = static_cast<std::size_t>(backtrace(stack_.data(), static_cast<int>(stack_.size())));
        for (const void* const frame : std::span(stack_).first(count)) write_frame(frame);
        return std::span(stack_).first(count);
    }

    [[noreturn]] void report(std::string_view how) {
        describe(how);
        send_and_exit();
    }

    [[noreturn]] void report_loop() {
        std::array<char, 128> how{};
        const Duration limit = activity_->cpu_limit;
        const auto written =
            fmt::format_to_n(how.data(), how.size(), "used over {:g}{}{}", std::chrono::duration<double>(limit).count(),
                             over_cpu_limit, limit == usual_cpu_limit ? "" : ", and this handler has lately looped");
        report({how.data(), written.out});
    }

    void write_reason(Activity::Running running, std::string_view how) {
        failed_in_step_ = running == Activity::Running::step;
        if (failed_in_step_) {
            write("{} on {}: {}", activity_->process, activity_->doing, how);
        } else {
            constexpr std::array<std::string_view, 3> doing{"destroying a process of type", "loading a process of type",
                                                            "saving"};
            const Chore& chore = activity_->chore;
            write("{} {} {}", doing[static_cast<std::size_t>(chore.kind)], chore.subject, how);
        }
    }

    // As FILE+OFFSET, which `addr2line -Cfe FILE OFFSET` turns into a line of the source.
    void write_frame(const void* frame) {
        Dl_info own{};
        Dl_info place{};
        dladdr(this, &own);
        if (dladdr(frame, &place) == 0 || place.dli_fbase == own.dli_fbase) return;
        // A module is loaded through a link to "/memfd:NAME.so (deleted)".
        std::array<char, 64> target{};
        const bool is_module = ::readlink(place.dli_fname, target.data(), target.size() - 1) > 0 &&
                               std::string_view(target.data()).starts_with("/memfd:");
        std::string_view file = is_module ? target.data() : place.dli_fname;
        file.remove_prefix(file.find_last_of("/:") + 1);
        write("\n  at {}+{:#x}", file.substr(0, file.find(' ')),
              static_cast<const char*>(frame) - static_cast<char*>(place.dli_fbase));
        if (place.dli_sname != nullptr) write(" {:.100}", place.dli_sname);
    }

    [[noreturn]] void send_and_exit() {
        const ByteView reason(reason_.data(), reason_size_);
        if (failed_in_step_) {
            wire::put_frame<from_node::Any>(
                frame_, from_node::Faulted{activity_->shard, activity_->generation, activity_->step, activity_->process,
                                           reason, activity_->is_trying_to_save});
            pipe_->send(frame_.view());
        } else {
            pipe_->leave_last_words(activity_->chore.id(), reason);
        }
        _exit(faulted_exit_status);
    }

    const Activity* activity_ = nullptr;
    NodePipe* pipe_ = nullptr;
    GuardOptions options_;
    std::string too_much_memory_;
    os::File statm_{"/proc/self/statm", O_RDONLY};
    Watched watched_;
    CpuSamples cpu_samples_;
    std::atomic<Duration> handler_time_{};
    Watched sampled_;  // The step that the latest sample caught.
    std::atomic<bool> must_trim_ = false;
    std::atomic<bool> is_trimming_ = false;  // That time is not the step's.
    bool failed_in_step_ = false;
    std::array<void*, 24> stack_{};
    std::array<char, 4096> reason_{};
    std::size_t reason_size_ = 0;
    Buffer frame_;
};

Guard& guard() {
    static Guard the_guard;
    return the_guard;
}

void before_change(Activity::Running next) {
    guard().on_change(next);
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

const std::atomic<Duration>& sampled_handler_time() {
    return guard().handler_time();
}

void guard_user_code(const Activity& activity, NodePipe& pipe, const GuardOptions& options) {
    guard().attach(activity, pipe, options);
    void* frame = nullptr;
    backtrace(&frame, 1);  // Its first call loads the unwinder, which allocates.

    static std::array<char, std::size_t{256} * 1024> spare_stack;  // The usual one may be what overflowed.
    const stack_t stack{spare_stack.data(), 0, spare_stack.size()};
    TANDEM_CHECK(sigaltstack(&stack, nullptr) == 0);
    for (const Crash& crash : crashes) {
        handle(crash.signal, SA_NODEFER, [](int signal, siginfo_t* info, void* context) {
            guard().on_crash(signal, *info, *static_cast<ucontext_t*>(context));
        });
    }
    handle(SIGVTALRM, 0, [](int, siginfo_t*, void*) { guard().on_check(); });
    start_cpu_timer();
}

}  // namespace tandem
