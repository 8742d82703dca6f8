#include "host/scheduling.hpp"

#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "base/os/turns.hpp"

namespace tandem {

void ask_for_prompt_turns() {
    // Lowering the nodes would need no privilege, but any other busy program on the machine would then starve them.
    if (::getpriority(PRIO_PROCESS, 0) == 0) ::setpriority(PRIO_PROCESS, 0, -12);
    os::set_turns(0, os::Turns::prompt);
}

void give_way_to_host(pid_t node) {
    ::setpriority(PRIO_PROCESS, static_cast<id_t>(node), std::max(0, ::getpriority(PRIO_PROCESS, 0)));
    os::set_turns(node, os::Turns::patient);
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
