# What a restore cannot know

A model that listed the limits which the manual admits found three such bugs. [Calls without a name](unnamed-call-after-a-restore.md) and [a second restore's ids](second-restore-with-an-earlier-clock.md) have their own entries.
**The third is closed in protocol 11:** a held cluster [takes an admin's inputs](../safe-defaults.md). The rest is about protocol 10.

| Bug | Option | Why not |
|---|---|---|
| A process does at `release` what was called off after the cut | Take inputs before timers and calls are released | It is a new phase of the hold, and a new command. The cancellation is in no backup, so someone must still know of it and send it again |

**One trial.** A loaded shard was made to take inputs while held. They were saved before any timer fired. But a handler's message then reached another process, which breaks the hold's promise, and
`Restore.AKeyAgesNeitherInTheBackupNorWhileTheShardIsHeld` failed. Keeping such sends back would still let any client that reconnects emit commands before the release.
Nor would it help a site that nobody tells of the cancellation, which is in no backup. It was not kept.

**Test.** `CallingOff.*`.
