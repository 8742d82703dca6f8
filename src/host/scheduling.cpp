#include "host/scheduling.hpp"

#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <utility>

namespace tandem {
namespace {

// Since Linux 6.12, a thread with a shorter time slice is run sooner. Zero is the default slice.
void schedule(pid_t thread, std::uint32_t policy, int nice, std::uint64_t slice_nanoseconds) {
    struct {  // The kernel's sched_attr, which glibc 2.36 does not declare.
        std::uint32_t size, policy;
        std::uint64_t flags;
        std::int32_t nice;
        std::uint32_t priority;
        std::uint64_t runtime, deadline, period;
    } attributes{sizeof attributes, policy, 0, nice, 0, slice_nanoseconds, 0, 0};
    ::syscall(SYS_sched_setattr, thread, &attributes, 0);
}

}  // namespace

void ask_for_prompt_turns() {
    // Lowering the nodes would need no privilege, but any other busy program on the machine would then starve them.
    if (::getpriority(PRIO_PROCESS, 0) == 0) ::setpriority(PRIO_PROCESS, 0, -12);
    schedule(0, SCHED_OTHER, ::getpriority(PRIO_PROCESS, 0), 500'000);
}

void give_way_to_host(pid_t node) {
    schedule(node, SCHED_BATCH, std::max(0, ::getpriority(PRIO_PROCESS, 0)), 0);
    // It has inherited its lane's one core, perhaps. The host's first thread has all of the box's.
    cpu_set_t cpus{};
    if (::sched_getaffinity(::getpid(), sizeof cpus, &cpus) == 0) ::sched_setaffinity(node, sizeof cpus, &cpus);
}

int keep_to_cpus(std::span<const int> cpus) {
    if (cpus.empty()) return 0;
    cpu_set_t set{};
    for (const int cpu : cpus) CPU_SET(cpu, &set);
    return ::sched_setaffinity(0, sizeof set, &set);
}

void LaneCores::keep_to_own(bool own) {
    if (cpus_.empty() || std::exchange(on_own_, own) == own) return;
    keep_to_cpus(own ? std::span(cpus_).subspan(lane_ % cpus_.size(), 1) : std::span(cpus_));
}

}  // namespace tandem
