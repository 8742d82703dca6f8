# An incident was dated before the death that caused it

**Found by** a test of a real cluster, which failed in 3 of 25 runs: `tandem history` put a box's death before an operator's action that came earlier.

**Cause.** At a failover each box stretched its longest wait of the last 3 s up to it. At a box that the death had not held up, that was an ordinary wait of a few milliseconds from before the death.

**Fix.** A wait under half a second still gives the incident its figure, but not its start. A true long wait can open an incident before an action too, so `tandem history` then sums the incident up at its end.

The same test allows the length of a blackout to be 2.5 s off, and on a busy machine it was 1.4 and 1.8 s off. Up to a second of that was the time since the last save, so a host that is stopped now saves once more. The next run was 0.02 s off.

**Test.** `HistorianTest.AnOrdinaryWaitBeforeADeathDoesNotDateItsIncident`.
