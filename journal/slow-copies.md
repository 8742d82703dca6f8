# A repair that crawls is given to two other boxes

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
- A joiner that is given up becomes a keeper, and a shard with more than three keepers is left alone. So where every link is slow, a
  copy starts again three times at most.
- Moves are never rerouted. Nothing waits for them.

## Wrong guesses

Each row is the next version, in runs of `tests/faults` on a busy machine.

| We thought | But |
|---|---|
| That 2 MB/s and 20 MB/s were safe floors | The worst case is a rate just under the floor, where arrears grow slowly: 3.7 s through loss, and 5.3 s on a disk of 0.03 s a sync |
| That one account for the lane would do | One dead link took all four turns to fetch, so shards with sound sources were rerouted too, some of them onto the sick box. With a wrong MTU a wait reached 15.5 s. Sources now have an account each, and take turns |
| That each new save could forgive the past | Downloads trickled in, so a slow disk was forgiven for 3.6 s |
| That the jury would find a wrong MTU by itself | It saw one stalled link and took down the sound end. A box with any stall now pads its heartbeats beyond one packet, so the sick one falls silent to all its observers. Padding every eighth heartbeat, stall or not, was dropped: it took a box's control traffic from under 10 to 35 kB/s |

Rerouting cannot help with a slow disk under a *complete* member, since every snapshot waits for a commit. That is
[the jury's business](patience.md#slow-disks). [real-faults.md](real-faults.md) has the runs of the final version.
