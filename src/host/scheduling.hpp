// What a host asks of the kernel and the C library for speed. Nothing here affects an answer, so a refusal is ignored.
#pragma once

#include <sys/types.h>

namespace tandem {

// A woken node finds every cache cold, the page table's included. glibc takes huge pages only if told so before the
// program starts, so this starts it again, unless the operator has set GLIBC_TUNABLES. Nodes inherit the setting.
void restart_with_huge_pages(char** argv);

// For this thread and those that it starts: when they wake, they go ahead of busy nodes.
void ask_for_prompt_turns();

// A woken node waits for its lane to finish the turn, and does not interrupt it.
void give_way_to_host(pid_t node);

}  // namespace tandem
