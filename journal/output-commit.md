# What hypervisor-level fault tolerance teaches

**Problem.** A process holds hours of state in memory and its machine dies. Users must not be able to tell.

Bressoud and Schneider's hypervisor, and later vSphere FT, solve this for a whole virtual machine. This entry is from
our general knowledge of that work; nothing in it was measured.

**Lessons taken**

1. *Ship the causes, not the state.* Execution is a function of its inputs once every source of chance is an input too.
   So arrival order, the clock, timers and seeds are entries in a log (`src/protocol/entry.hpp`). A 32-byte reading
   costs tens of bytes of log, where its effect on a 16 KiB state could cost a page.
2. *The guest knows nothing.* Replication lives in the layer underneath. A handler has no call to save or to retry,
   so it cannot get either wrong.
3. *The output commit problem.* The outside world cannot be rolled back. Once it has seen an output, every possible
   successor must be able to reach the state that produced it. So the output waits until the backups have the log
   behind it, and *only* the output waits: the primary runs on. That is `src/replication/log/gate.hpp`.
4. *Takeover needs an arbiter.* Silence cannot tell a dead primary from a cut-off one. vSphere uses a test-and-set on
   shared storage; Tandem uses a compare-and-swap on the map.
5. *A slow backup is a long failover.* The primary has to slow down before the lag grows (`Standing::behind`).

**Where Tandem differs**

- A hypervisor cannot know whether the dead primary's last packets left, so it repeats them and lets TCP sort it out.
  Tandem owns both ends, so it numbers everything and promises exactly once.
- One backup in memory does not survive a dark data centre. Tandem has two, and waits for their disks.
- The unit is a handler's run, not an instruction, so there are no interrupts to place.
- More counts as output than one first thinks: "duplicate", "gap", "not found" and a stream's starting position all
  reveal state. The cheapest way to be sure was to let the host know nothing about requests. It logs each one unread,
  and the only answers that exist come out of the node and through the gate. The one exception, "busy", says nothing
  about state.
