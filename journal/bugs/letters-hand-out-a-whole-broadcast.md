# A flood of letters handed out a whole broadcast at once

**Found by** a model testing the core, before the release. Empty messages to 10,000 processes, during a broadcast that took 1 ms at each, stopped the shard for 9 s.

**Cause.** Since [every letter brings a broadcast's turn forward](broadcast-misses-leavers.md), cheap letters could cause any amount of work in one entry.

**First fix.** After an entry's first 64 runs, such a letter put its receiver on trial, so that both waited as mail. That left out inputs, and many small entries.

**Fix.** Each Tick says how many letters, and how many inputs, may run a large broadcast early until the next. The primary chooses what its last Ticks could run in 50 ms, and 32 while a broadcast has yet to show its cost.
Beyond that the broadcast becomes mail, and an input is answered `Busy` until a Tick has handed it out.

A fixed count was the other choice, but it would turn inputs away during every quick broadcast. Deciding by the clock within an entry would reload the backups that have run ahead.

**Cost.** In a broadcast's first two Ticks, about 20 ms, a shard's inputs beyond 32 for each Tick are sent again. Letters now escape the trial during a quick broadcast.

**Tests.** `Storms.AFloodOfLettersDoesNotHandOutAWholeBroadcastInOneEntry`, `Storms.AFloodOfInputsDuringABroadcastHoldsUpItsShardForUnderFiveSeconds` and `Storms.AQuickBroadcastTurnsNoInputAwayOnceItsCostIsKnown`.
