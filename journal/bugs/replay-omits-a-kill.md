# A replay's state changed with no line to say why

**Found by** a model testing the operator's tools. After `tandem kill` the story went from a total of 500 to "0 -> 1". After a restore it went from "not running" to "500 -> 501".

**Cause.** The runtime told its observer only what handlers do.

**Fix.** It also tells of a kill, a restore, a resume, a skip with its message, and an event that is undone. Each line has the state that results.

**Test.** `Replay.TellsOfAKillAResumeAndASkip`.
