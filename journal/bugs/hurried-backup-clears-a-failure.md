# A backup that was short of time cleared an event that fails

**Found by** the simulator, in seeds 11005033, 11025625, 11056169 and 12056761. In each, the copies' clocks disagree on which handlers are slow. A sound copy was given up and fetched again, often with a failover.

**Cause.** When a handler fails on the primary, a backup tries the entry. That has no transcript yet, so the backup goes by its own clock, and may turn away or put off the very event. It then came through the entry, which counted as proof that the primary's copy was at fault.
In the opposite case a backup failed on an event that its primary had no time for. Two failures in one entry were also ordered by their steps' numbers, which have no order.

**Fix.**

- A backup that has left out events by its own clock says so (`HurriedStatus`), and is no witness. If all are such, the process parks on the primary's word, as it does when no backup is in touch.
- A backup that failed with no transcript tries once more with it, from its own disk.
- A failure elsewhere in the same entry counts as agreement.

Letting the backup run the entry with no bound was rejected: 300 slow inputs would take it 15 s. An earlier try gave backups half as much time again, which only made the case rarer.

**Cost.** If a primary alone fails, in an entry for which its backups had no time, a sound process parks. Before `tandem upgrade` only the last two rules hold.

**Tests.** `AFailureAmidSlowInputs.*`. None of 3,750 further seeds with such clocks gave up a copy.
