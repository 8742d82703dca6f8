# Timers after the clocks step back

**Problem.** Logged time was the later of the cluster's time and the last entry's. When every box's clock was stepped back
by 120 s, no timer fired for over 90 s. A time server that jumps an hour ahead and back would stop them for an hour.

| Option (reasoned) | Verdict |
|---|---|
| Slew the cluster's clock on each box | A box starts with its own reading alone, so one wrong clock would stay ahead for hours. A restarted box forgets the slew |
| Run timers on steady time | Steady time is not in the log, and differs between boxes |
| **Let each shard's clock run on from its last entry, a tenth slow** | Only logged times are carried forward, and every copy has them, so it outlasts failovers and blackouts |

A timer is then a ninth late at most, and a step of an hour is absorbed in ten. The clock never gains on true time, so no timer is early.
Shards disagree meanwhile by up to the size of the step, since one that is founded or recovered later starts from its own last entry.

In the simulator a 9 s timer fires within 10.1 s through a step of an hour and a failover. After a blackout it also loses the
time since its shard's last entry. On five real boxes the `clocks` scenario holds a step of 120 s for 7 s with nothing excused;
the longest wait of one run was 1.13 s.
