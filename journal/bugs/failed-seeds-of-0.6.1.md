# Seven new seeds failed just before 0.6.1

**Found by** the simulator, among 100,000 seeds from 30000000 on, at f243f209. None lost data or gave a wrong answer. One was a new bug, and is fixed. The other six still fail, and nothing was changed for them.

| Seed | How it showed | What it is |
|---|---|---|
| 30048250 | A wait of 9 s | New: [a stuck primary was excused](stuck-primary-excused-for-a-copy.md) |
| 30046514, 30069031 | The shards never came to rest | No log is kept for a late member, as in [the slow seeds of 0.6.0](slow-seeds-of-0.6.0.md) |
| 30051208 | A sound box was replaced | The known issue of [a sick box that gets a sound one blamed](sick-boxes-and-long-waits.md) |
| 30014361, 30060441, 30086697 | Waits of 5.05 to 5.25 s | The limit on slow inputs, for processes whose own handlers seem slow |

**30046514 and 30069031** keep no log at all, have two zones, and count a link as congested once it holds half a millisecond or less.
In the frames of the first, an entry went to the two near members and not to the far ones. The near ones committed it, and the primary forgot it at once. The far ones then had to fetch a copy, and a consumer's polls repeated that every 100 ms.
So at every moment some shard lacked a complete member, or its home box as primary. The second seed's maps show members coming and going in the same way.

Each passes with 2,000 bytes of log kept, with the real 16 MiB, or with the usual bound on congestion. No setting of a real cluster changes those 16 MiB, so there is no test.

**30051208.** The coordinator's own links were 99 ms late, and another box's lane was paused. It waited a second on the one remaining member of its shard, and took that sound box down.
One stalled link does not show which end is at fault. The slow box was taken down 1.7 s later, the sound one was back after 2.3 s, and the longest wait was 1.8 s.

**30014361, 30060441 and 30086697** are contests with the fickle clock, by which a quarter of all events take a second. They also have a heavy load for their windows or their two to five processes, and syncs of 30 ms.
The waits come after the last fault, behind the inputs that it left over. From protocol 10 on, a process whose inputs are slow [takes only about a second's worth at a time](../../docs/limits.md#back-pressure), so that backlog drains slowly.

| Tried | Longest waits |
|---|---|
| An honest clock | 0.2 to 0.3 s |
| The fickle clock, with that limit switched off | 0.2 to 0.5 s |

Handlers that really took so long would keep their clients waiting with no limit too. The simulator spends no time on them, so it sees only the limit's cost. That is overload slowing those who cause it, and has no test of a known issue.

A guess was the respite after slow inputs. Without it the first seed fails at the very same moment. The second then takes another course and passes, which proves little.
