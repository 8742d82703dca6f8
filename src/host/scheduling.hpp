// What a host asks of the scheduler for speed. Nothing here affects an answer, so a refusal is ignored.
#pragma once

#include <sys/types.h>

#include <span>
#include <vector>

namespace tandem {

// For this thread and those that it starts: when they wake, they go ahead of busy nodes. With the right
// to raise its priority, a host also keeps most of a core that it shares with one.
void ask_for_prompt_turns();

// A woken node waits for its lane to finish the turn, and does not inherit its priority.
void give_way_to_host(pid_t node);

// For the calling thread, and whatever it starts. An empty list changes nothing. Returns -1 on a refusal.
int keep_to_cpus(std::span<const int> cpus);

// Lanes on the beat all wake at once, and the scheduler often puts two on one core while others idle. So where a box
// has been given its cpus, lane n keeps to the nth of them while it is busy.
class LaneCores {
public:
    LaneCores(std::vector<int> cpus, std::size_t lane) : cpus_(std::move(cpus)), lane_(lane) {}

    // On the lane's thread.
    void keep_to_own(bool own);

private:
    std::vector<int> cpus_;
    std::size_t lane_;
    bool on_own_ = false;
};

}  // namespace tandem
