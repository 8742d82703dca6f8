# Six new seeds failed just before 0.6.1

**Found by** the simulator, among about 70,000 seeds from 30000000 on. None lost data or gave a wrong answer. One was a new bug, and is fixed. The other five still fail, and nothing was changed for them.

| Seed | How it showed | What it is |
|---|---|---|
| 30048250 | A wait of 9 s | New: [a stuck primary was excused](stuck-primary-excused-for-a-copy.md) |
| 30046514, 30069031 | The shards never came to rest | No log is kept for a late member, as in [the slow seeds of 0.6.0](slow-seeds-of-0.6.0.md) |
| 30051208 | A sound box was replaced | The known issue of [a sick box that gets a sound one blamed](sick-boxes-and-long-waits.md) |
| 30014361, 30060441 | Waits of 5.08 and 5.05 s | The waiting processes are overloaded by their own handlers' clock |

**30046514 and 30069031** keep no log at all, have two zones, and count a link as congested once it holds half a millisecond or less.
In the frames of the first, an entry went to the two near members and not to the far ones. The near ones committed it, and the primary forgot it at once. The far ones then had to fetch a copy, and a consumer's polls repeated that every 100 ms.
So at every moment some shard lacked a complete member, or its home box as primary. The second seed's maps show members coming and going in the same way.

Each passes with 2,000 bytes of log kept, with the real 16 MiB, or with the usual bound on congestion. No setting of a real cluster changes those 16 MiB, so there is no test.

**30051208.** The coordinator's own links were 99 ms late, and another box's lane was paused. It waited a second on the one remaining member of its shard, and took that sound box down.
One stalled link does not show which end is at fault. The slow box was taken down 1.7 s later, the sound one was back after 2.3 s, and the longest wait was 1.8 s.

**30014361 and 30060441** are contests with the fickle clock, by which a quarter of all events take a second. They also have the heaviest load, syncs of 30 ms, and two and five processes.
The waits begin at the moment when the cluster is healthy after a blackout. In the first, the shard commits throughout. With an honest clock their longest waits are 0.2 and 0.3 s.
So the likely cause is [the limit on a slow process's inputs](../slow-handlers.md), under which the outage's backlog drains slowly. Single inputs were not traced.

A guess was the respite after slow inputs. Without it the first seed fails at the very same moment. The second then takes another course and passes, which proves little.
