# A repair that crawls is given to two other boxes

This describes 0.4.0. [Another design](busy-or-dead.md) has replaced it.

**Problem.** [Acknowledgements wait for the third copy](repair-holds-acknowledgements.md), but only commits were watched. A box that
lost a fifth of its packets still passed small frames in time, while its copies took seconds. An hour's soak met that once (5.6 s). A
scenario aimed at it, `lossy_joiner`, failed 7 of 8 runs of 0.2.0, with waits of 6.1 to 9.0 s. A disk with syncs of 0.03 to 0.35 s did the same.

## Options

| Option | Verdict |
|---|---|
| Report a slow download as a stall, and let the jury take a box down | Reasoned. One slow link does not say which end is sick, a wrong guess leaves three boxes with the sick one among them, and a copying box gets 2 s of [patience](patience.md) first |
| Add a second joiner, and keep whichever is done first | Reasoned. No help if the source is the sick end |
| Dial the copy links in advance | Reasoned. Dialling was part of one failure, but with empty shards the worst wait was 4.2 s: the bytes matter more |
| **Change both ends, and blame neither** | Chosen. With one box lost and one sick, the other complete member and an untried box are both sound |

## The rule

A joiner keeps *arrears* for each source and for its own disk: time that has passed, less what the bytes received would have taken at
10 MB/s, or the bytes saved at 50 MB/s. At 0.8 s of arrears it asks the map to reroute every repair that depends on that source or disk.
The other complete member becomes primary, and a box that the shard has not tried becomes the joiner.

- A source that is still making a snapshot, or reading its disk, says so, and that time is forgiven. A snapshot that waits for a commit
  is not, since the joiner may be what holds the commit up.
- A download that is moving, and will end within 2.8 s or is half done, is left to run.
- The coordinator refuses while sound boxes lag a third as much, by the [same rule](patience.md#the-rule) as for stalls.
- A joiner that is given up becomes a keeper, and a shard with more than two keepers is left alone. So a copy starts again twice at most.
- If only three boxes serve, one on probation is let in to take the copy.
- Moves are never rerouted. Nothing waits for them.

## Where every link is slow

The first version (`ce35b9d`) had only the arrears and a bound of three tries. A second reader asked what it does when no link is better.
Longest wait in seconds, in the simulator, for one death with 40 MB of state in eight shards:

| Boxes | Each link, MB/s | No rerouting | `ce35b9d` | `73557e2`, with or without rerouting |
|---|---|---|---|---|
| 8 | 4 | 1.91 | **5.30** | 1.77 |
| 8 | 3.3 | 2.24 | **5.87** | 2.08 |
| 5 | 3.3 | 3.16 | **6.56** | 2.36 |

Comparing with sound boxes did little here, since two boxes explain any three copies. Sparing downloads that would end soon did not
work either, until we printed the estimates: the first chunk, of 1 MiB, outlasted its 200 ms and was sent up to three times, so every copy
looked slower than it was. A download now starts with 128 KiB unless its link has just proved quick.

One case remains, by reasoning: where all links give under 10 MB/s and a copy needs 3 to 5 s, starting again adds a second or two.

## Wrong guesses

Each row is the next version, in runs of `tests/faults` on a busy machine.

| We thought | But |
|---|---|
| That 2 MB/s and 20 MB/s were safe floors | The worst case is a rate just under the floor, where arrears grow slowly: 3.7 s through loss, and 5.3 s on a disk of 0.03 s a sync |
| That one account for the lane would do | One dead link took all four turns to fetch, so shards with sound sources were rerouted too, some of them onto the sick box. With a wrong MTU a wait reached 15.5 s. Sources now have an account each, and take turns |
| That each new save could forgive the past | Downloads trickled in, so a slow disk was forgiven for 3.6 s |
| That the jury would find a wrong MTU by itself | It saw one stalled link and took down the sound end. A box with any stall now pads its heartbeats beyond one packet, so the sick one falls silent to all its observers. Padding every eighth heartbeat, stall or not, was dropped: it took a box's control traffic from under 10 to 35 kB/s |

Rerouting cannot help with a slow disk under a *complete* member, since every snapshot waits for a commit. That is
[the jury's business](patience.md#slow-disks), as is a box that [loses packets on all its links](lossy-boxes.md). [real-faults.md](real-faults.md) has the runs of the final version.
