# Probe before resending, and hold frames from the future

**Problem 1.** A link can break and lose frames. Who sends them again?

| Option | Verdict (reasoned) |
|---|---|
| Resend on a timeout | On a link that is merely slow it doubles the load, exactly when that hurts most. |
| Links that number and keep their packets across reconnections | A second copy of every byte, and a second protocol under the first. |
| Send a small probe down the same link, and resend only if the reply shows a gap | Chosen. |

A probe cannot overtake the data before it, so a slow link causes no resend. The protocol then needs no events from the
links at all, and the simulator may lose, repeat or reorder any packet.

**Problem 2.** Boxes learn of a new map a few milliseconds apart, so frames arrive for an epoch or a primary that the
receiver has not heard of. Dropping them would add a probe's wait to each failover; queueing them in each handler would
add a rare path to each. Instead every packet begins with the version of the last map that changed an epoch, and the
receiver holds the packet until its own map is that far. No handler ever meets a frame from the future. Maps that only
mark copies complete do not raise that version, so repair does not stall bystanders.

**One departure from the first design.** "All confirmed up to here" is an entry in the log, ten times a second, and not
a number passed beside it. That costs under 2% more events at full load (4,000 shards at 10 a second against 2.5 million), and
makes the outbox part of the deterministic state, so back pressure and quotas can be decided by the log like all else.
