# Splitting in place

## The problem

A parent saved the half that moved as a *seed*, and sent it through its channel and the child's log ([the first design](splitting-shards.md)). Four copies saved it, four disks logged it and four copies loaded it,
and both halves waited meanwhile. At full load that cost 1 to 7 s. Five large boxes could not carry the grid, since their shards split as they filled, and a half of 640 MB
[never arrived](bugs/large-split-stops-both-halves.md).

Now the child begins on its parent's boxes, lane and node, and takes the very objects. The hard part is that the child's log then no longer holds its beginning. Until the child has saved, its state must come from somewhere else.

## Where the state is until the child has saved

Only the last of these was built. The others were judged by reasoning.

| Option | For | Against |
|---|---|---|
| The child answers nothing until it has saved | No new rule | The pause grows with the size again |
| The parent's snapshots hold the half, saved on write in the background | The parent can be copied at any time | Each half is saved twice, by a third watcher of the process table, into a new part of the snapshot |
| The child's primary logs the half afterwards, in pieces | The child's log becomes whole by itself | The state passes five journals again, and a replay must look ahead |
| Each disk keeps its parent's snapshot until its own child has saved | No event is needed | A snapshot comes to a disk in four ways: from its node, a repair, a splice and a checkpoint. Each would need the rule, and one box's lag would block its own repair |
| **No node takes a snapshot of the parent until a logged `Release`** | One condition in one place. No snapshot from past the split exists, so none can reach a disk | The parent cannot be copied for about a second. A child's copy that is loaded again needs its parent replayed |

Three more rules follow from it. `model/split.pml` checks the four together on four boxes, with two lost disks and any number of crashes (1.7 million states), and each has a planted bug.

- The release waits for three of the child's disks. It goes from the child's primary straight to the parent's, so the parent saves again even while etcd is down.
- A member of the child is unbroken only if it has its own snapshot, or the parent's files from before that very split. `Inherit` names the split's position for that. Asking the parent's copy for its commit point instead would have held acknowledgements until the next probe.
- A half is handed over only once its entry and its transcripts are committed, as a snapshot is. The simulator's seeds did not find the bug that I planted here in 1,540 tries, so only the model has it, and a story cuts the primary off at many moments.

The lane holds the child's node back before `Inherit`. Letting the node wait by itself would have made it look stuck, and every later order, a `Load` too, would have queued behind the wait.

## What a node spends

`runtime_benchmark --benchmark_filter=split/` gives the time for parent and child together, in ms. Each shard is about as large as it gets before it splits by itself, or as its limits allow.
These are three runs on a machine that was busy with builds.

| The shard holds | By seed | In place |
|---|---|---|
| 4,000 states of 16 KiB | 227 to 250 | **0.4 to 0.7** |
| 400,000 small processes with a timer each | 1,730 to 1,806 | 167 to 181 |
| A million idempotency keys | 254 to 279 | 27 to 32 |
| A backlog of 25 MB | 195 to 198 | 75 to 84 |

So the size of the states no longer counts, but their number does. Most of the second row is the walk through the tree of timers, at about four cache misses for each. Fetching the processes in batches took it only from 186 and 194 ms to that.
A process with timers now counts 384 bytes more towards its shard's size, which is about what it takes, so such a shard splits at some 120,000 processes. Sharing the keys between the halves was not worth a second form of that table.
A backlog is still read twice and written once. **A consumer that is more than 30 MB behind in one shard therefore misses the 100 ms.**

## What clients wait

In the simulator, with the default timeouts, the longest wait through a split and the moves after it is under 100 ms, also with 6 MB on links of 2 MB/s. The steps are the split's commit, that of `Inherit`, the confirmation of the parent's last sends, and the letter that lets the child send.
The time by which one box saves the map later than another adds to that.

Real clusters could be measured only while the machine had two to seven times as much work as cores, so these show little more than the direction.

| `tandem bench --boxes 5` | Before | In place |
|---|---|---|
| `--nodes 4 --shards 5 --processes 36000 --rate 100000 --seconds 12`, where shards split by themselves. Longest wait of three runs in turn, ms. Other changes lie between the two programs too | 1,356; 2,174; 5,766, which failed | 279; 675; 1,067 |
| `--nodes 2 --processes 60000 --rate 50000 --splits 3`. Longest wait during splits, and outside them, ms | | 91 and 93; 69 and 194 |
| `--nodes 4 --shards 10 --processes 30000 --rate 100000`, with 3 and 5 splits, at load averages of 130 and 230 | | 3,755 and 787; 2,016 and 2,209. In the second a sync took 969 ms. The first was not explained |
| The same with 4 splits, at load averages of 66 and 77 | | 81 and 82; 249 and 286 |

`faults.interrupted_splits` passed with a longest wait of 2.2 s. `faults.growing` first failed by one wait of 5.2 s, with no split under way: a box with damaged snapshots asked for increments to them.
After that was mended it passed, with 2.4 s.

## What went wrong

The first version passed 1,200 seeds. Stories and 7,600 further seeds then found these.

| What showed | Cause | Cure |
|---|---|---|
| A blackout within a millisecond of the split stopped the parent for good | The founding lost the map with the split, but the log had it. The parent gave no snapshot, so it never had three copies, and the round waited for that | After a founding, standbys get their ranges at once |
| The same, with the split in the map | The child's primary had no half, and the parent's primary was no member of the child | It hands over to any member that has the parent, and the child may move towards its parent |
| The same again, with other timing | The child's move towards its parent waited behind the parent's joiners, which waited for the child | A child that is not whole gets its parent's members as a repair, unpaced |
| Acknowledgements waited 7 s just after a split | The child was whole once three members had saved. It then moved off one of them, and the parent's next snapshot broke the spare | The child is whole only when every member in touch has saved |
| Waits of 6 s, and rounds of 16 s | A spare without the parent's files was not complete, and only complete spares were given checkpoints | It fetches a snapshot as a joiner does |
| "Its parent's half is not at hand" | A replaying parent had come to its next split when the lane freed the earlier half. And a disk with a damaged snapshot offered a log from before the birth | The order names its child, and each load reads its entries for splits |
| After an accepted loss, the child held its sends for ever | The letter that let them go was among what was lost | A child that is set back stops holding |

## Not done

- A child keeps its parent's lane. If only the shards of one lane split, that lane gets all the new ones.
- The writer of seeds stays, in `runtime/split/seeds_of_0_5.cpp`. A coordinator of 0.5.1 can begin a split during a roll, and a box with the new program must be able to finish it.
- A backup that is being read from the parent still saves the parent's unread processes at the split, while clients wait.
- A child that comes to lead before it has been given its own node hands over twice more when it is.
