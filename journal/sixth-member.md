# Passing a slow member after a site's loss

**Problem.** Five members lie two, two and one in three sites. After a site's loss two shards in three have just three, so each of their commits waits for the slowest. Ten seconds later each of those is given a fourth member, which is a whole copy.

## The designs

| Design | Safe | Cost | Built |
|---|---|---|---|
| A sixth member: two in each site | Yes. The rules of commit and claim are unchanged, and `model/shard.pml` checks them for six | A quarter more log and half as many snapshots again, all the time. A claim needs four of six, so the take-over itself still waits for the slowest survivor | Yes, as `--spares 3` |
| A stand-in with no state, which counts as a member | **No.** If the slow member is dead and the other two die, only a tail of the log is left | Nothing until it is needed | No |
| The same, once the slow member has vouched for its earlier log | **No.** It can die just after that | | No |
| The same, with a voucher after each entry | Yes | Each acknowledgement still waits for a round trip to the slow member. That helps only with a slow disk or with a link that is full one way | No |
| A joiner at once, in place of after 10 s | Yes. Messages and records pass on it at once, and acknowledgements once it has its snapshot | Every copy begins in the storm's second | It is `ClusterTuning::grace` of zero |

`model/stand_in.pml` has the three stand-ins. The machines' slow members were stalled or robbed of cores, and their disks took under a millisecond. The only safe stand-in would wait for those all the same, so it was not built.

## Measured

In the simulator, twelve boxes lost a site, and the trouble began 2 s later. These are waits in ms on three seeds. Its states are tiny, so the joiners' copies had ended by then, which flatters them.

| | Five members | Five, with joiners at once | Six |
|---|---|---|---|
| One box's links are 100 ms late: p90 | 219, 218, 219 | 60, 53, 38 | 31, 34, 38 |
| Its longest wait | 448, 633, 656 | 613, 496, 339 | 156, 192, 204 |
| Bytes between boxes meanwhile, MB | 16.1, 15.9, 16.1 | 19.3, 19.3, 18.9 | 18.6, 18.8, 18.9 |
| Each box stalls for 30 to 300 ms every 4 s: p99 | 198, 315, 196 | 252, 224, 142 | 199, 259, 270 |

So a fourth member hides one that is slow for long, and does nothing for stalls, which stop the box's own primaries too.

On 24 machines each ran once, with the first design of [work follows room](work-follows-room.md). The machines were calmer for the sixth member, with 6% of their time stolen against 16%.

| | Five members | Six |
|---|---|---|
| Longest wait, s | 2.04 | 1.95 |
| p50 while spares wake, ms | About 250 | About 190 |
| Bytes for an event: calm; in the storm's second | 158; 85 | 197; 98 |

**The default stays five.** The longest wait lay at full lanes and not at slow members, and a sixth member adds to what the lanes send. We had expected it to win, since it also spares every copy after the loss. But paced copies no longer cost much.
It is worth turning on where a box can be slow for long and bytes are cheap.

## Two rules that came with it

- No zone is given a third member for the sake of a sixth. A zone with three of six would stop the shard if it were lost.
- While a zone is lost, a silent box gets 0.5 s before its verdict, with five members too. It had 0.18 s, and to take a sound box down then leaves its shards with two members.
