# A flood of letters handed out a whole broadcast at once

**Found by** a model testing the core, before the release. Empty messages to 10,000 processes, during a broadcast that took 1 ms at each, stopped the shard for 9 s.

**Cause.** Since [every letter brings a broadcast's turn forward](broadcast-misses-leavers.md), cheap letters could cause any amount of work in one entry.

**Fix.** After an entry's first 64 runs, such a letter puts its receiver on trial. The broadcast and the letter wait as mail, which Ticks work off within their time. An input waits while that broadcast is first in the mail.

**What is left.** A flood of inputs still brings the broadcast forward at once, since an input cannot wait as mail. And an input still overtakes a broadcast that lies deeper in a busy process's mail: to hold inputs back for that would starve a process that is always behind.

**Test.** `Storms.AFloodOfLettersDoesNotHandOutAWholeBroadcastInOneEntry`. `KnownBugLives.*` shows the overtaking.
