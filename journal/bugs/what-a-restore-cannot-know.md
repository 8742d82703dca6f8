# What a restore cannot know

A model that listed the limits which the manual admits found these. **All three are open.** The options were reasoned, and none was built.

| Bug | Option | Why not |
|---|---|---|
| A new call without a name gets the key of an equal one that the restore undid, so the service does nothing | A new salt for each restore | Every call that is truly made again would then pay twice |
| | Refuse a service whose request has no `idempotency_key` | Modules that follow the manual would no longer deploy, and the field may still be blank |
| A process does at `release` what was called off after the cut | Take inputs before timers and calls are released | It is a new phase of the hold, and a new command. The cancellation is in no backup, so someone must still know of it and send it again |
| A second restore of a backup has an earlier clock than the first, so plain ids fall and devices drop commands | Note the last offset beside the backup | The place may be read-only or a copy, and two backups have two places. See [plain ids](../plain-ids.md) |

**Test.** `KnownBugCallKeys.*` and `KnownBugRestores.*`.
