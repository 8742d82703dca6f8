# Sound calls to a service timed out with no attempt

- **Found by** a model testing clients and services.

| How it showed | Cause | Fix |
|---|---|---|
| A service answered 429 with `Retry-After: 60` for 40 accounts. Another account's call timed out after 30 s, while no request was under way | A call that rests kept its place among the 32 at once for the whole pause | It gives the place up after a second, and rests on. Up to 4,096 calls can rest so |
| Beside handlers of 0.5 s, calls to a quick service waited for minutes | An attempt had to begin within a second of asking the shard, so that a box which wakes from a pause calls nobody. When every commit took longer, every call was dropped as stale | The second grows by three times the shorter of the shard's last two waits, so one pause does not count |

- **Cost.** A service that puts off all calls gets up to `--at-once` first attempts a second, where it got that many a minute. In a shard that is slow, an attempt can begin up to 31 s after the call was handed out. Its asker is told from the handing out that it may have taken effect, as before.

**Tests.** `AnswersOfServices.ThatPutOneCallOffForAMinuteHoldUpNoOther` and `AreSoughtForAShardThatIsAlwaysSlowButNotAfterOnePause`.
