# A backup just after a split ran a broadcast twice

**Found by** a model testing the core. It was new in 0.6.1. With no fault, 700 to 1,300 replies arrived twice, and the status had false alerts of divergence.

**Cause.** The transcript said where overdue broadcasts ran out of time by their salts, which rise with the log. A child's log begins again at 1, so an inherited broadcast had a higher salt than a later one.
The followers stopped before the first, and then outvoted the primary, which had run it.

**Fix.** The place counts the pending broadcasts, as it does within a Tick.

**Test.** `OutOfTime.AFollowerEndsOverdueBroadcastsWhereItsPrimaryDidWhateverTheirSalts`.
