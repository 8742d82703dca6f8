# The last check of 0.5.0

Clients wrote down all that they sent and received while boxes failed under load, and [21 rules](../docs/checking.md) judged each record. The checker read the manual,
the public headers and the tests, and none of the product's code. No test's limits were changed, and every run is counted here. [An earlier round](#the-earlier-round) follows this one.

**In short.** No run gave a wrong answer or lost an acknowledged input. Of 153 scenario runs on machines of their own, six [failed](#what-failed): five broke the 5 s bound on a pause,
and in one, disk use did not level off. **The manual's exception for lossy and slow boxes must stay, and is too narrow,** since one box that lost large packets broke the bound alone.
On nine separate machines, the records of true power losses passed, and those of a zone's loss broke the bound for clients with fixed timeouts.
[The check was repeated](#after-the-last-fixes) after the last fixes. The bound still breaks. One slow node during a split broke it in every run, because a lane counted late copies where it should have counted late nodes.
With that mended (`9ebea1c`), `growing --seed 301` passed 7 runs of 8, `heavy_handlers --seed 301` all 8, and 59 of the 60 scenarios passed on seed 1. In the failed `growing`, an acknowledgement waited 7.16 s
while two boxes were cut off during a split, for a cause that was not found. The failed scenario was `overload`, whose disk use still does not level off.

## What is promised, and what was found

| Promise | How it was checked | Result |
|---|---|---|
| [Promises](../docs/promises.md) 1 to 6, 8, 9 and 11: once, in order, durable, one history, no stale read, timers, a silent minority | As [in the earlier round](#promises) | Held in every run |
| 7. No pause is over 5 s | Every wait for an acknowledgement, a read, a step, a record or a deferred reply | **Broken** in five scenario runs, and in one loss of a zone |
| 10. Overload drops nothing | `overload`, `overloaded_rejoin`, `bursts` | Held. Disk use **did not level off** in one run of two |
| A split keeps order, producers, timers and readers | `growing`, `growing_zones`, `interrupted_splits`; splits beside true power losses and a blackout | Held |
| Two versions run together | `upgrading --previous`, from `f2ae180` (protocol 6) to 7, with a death beside each restart | Held in four runs, within 2.30 s |
| A scan or a backup is one cut | Each state must be one that the record shows, no older than what a client knew, with exactly the mail that the record implies | Held |
| A restored cluster goes on from the cut | 26 backups were restored into seven shards, through two deaths and a blackout. The record up to the cut, joined to what followed, must pass the rules | Held, also for folders that a failed backup had left |
| A consumer misses nothing, in one order | Two readers of one consumer, and a second consumer that keeps everything to the end, are compared with the outputs. A new stream must begin just after the last acknowledgement | Held, also for processes that live for two events |
| A broadcast arrives once and in order | 170 members, 140 of them in one shard; an ordinary message follows each broadcast | Held |
| `after_delivered` waits for what was sent in time | Each deadline falls while its broadcast is being handed out, and each vote has its sender's time | Held |
| An ask ends once, and a deferred reply reaches the client | About a quarter of the replies are late on purpose | Held |
| `every` fires at most once in a period, until cancelled | Each firing's `now()` | Held |
| A table never goes back, and all have it once it is set | Every handler emits its table and its sender's | Held |
| An erased process is in no file | A secret is found in the data folders before, and sought in them after, beside deaths, a split and a blackout | Held in three runs. The command [can be slow](#what-failed) |
| A restarted box loads its copies safely | `interrupted_loading` kills it again, and then the primary, as it loads 300 MB | Held |

`tests/faults/guild_rules_test.py` shows that each new rule rejects a falsified record. The heavy load adds 128 MB of state, and handlers that compute for milliseconds, throw and exit.

## Scenarios

Each run had a virtual machine of eight cores to itself. The machines' speeds vary by up to a factor of two.

| Product | Played | Passed | Failed | Inputs judged |
|---|---|---|---|---|
| `6d5c44c` | All 60 scenarios with seed 1, six also with `--spares 0`, further seeds, and four soaks of 150 to 180 s | 106 | 4 | 3.0 million |
| `1b9a516` | 25 scenarios, mostly on new seeds, with `upgrading --previous` and the two failing seeds with sick boxes again | 41 | 2 | 1.2 million |

| Both commits | Runs | Over 5 s | Longest wait, s |
|---|---|---|---|
| `two_sick` | 16 | 0 | 4.03 |
| `two_sick --spares 0` | 4 | 2 | **7.70** |
| `long_sickness` | 19 | 2 | **6.43** |
| `lossy_box`, `lossy_link`, `lossy_joiner` | 18 | 0 | 2.23 |

While the new checks were written, twelve more runs shared one busy machine. Ten passed, and the two of `erasing` are below.

### What failed

| Run | Product | Failure | What the record and the logs show |
|---|---|---|---|
| `long_sickness`, seed 205 | `1b9a516` | Steps waited **6.43 s** | **There was only one fault:** b0 lost large packets. Two sound boxes were taken down after 1 s on b0's word, and b0 only after 6 s. One of the two had restarted 8 s before |
| `long_sickness`, seed 2 | `6d5c44c` | A read waited **5.19 s** | One box lost large packets and another died, and a sound box was taken down first. The same seed gave 2.12 s at `1b9a516`, which has no cure for it |
| `two_sick --spares 0`, seed 101 | Both | Acknowledgements waited **7.70** and **7.49 s** | In the second pair of faults, b0's syncs take 1.5 s, and b1's stick 0.4 s later. b0 went after 0.5 s and **b1 never did**, so the wait lasted as long as the fault. b1 and b4 had been readmitted about a second before |
| `growing`, seed 101 | `6d5c44c` | Acknowledgements waited **5.10 s** | Two of five boxes were cut off during a split and a backup, under the heavy load. Processes ran on, and acknowledgements waited for third copies, which the manual allows. `interrupted_splits`, with no large state, stayed within 3.13 s in 40 such faults |
| `overload`, seed 1 | `6d5c44c` | Disk use was 1,222, 1,855 and 2,451 MB over the thirds | At the end 1.9 GB was files kept for replays. They have a bound of 1 GiB for each lane, which this run is too short to reach. Seed 2 passed, with much the same growth |
| `erasing`, seeds 1 and 2 | `205b1cb` | `tandem erase` did not succeed in 120 s of tries | Ten boxes shared one disk on a machine with a load of about 70, and the test's own search read every file. The cluster was healthy and `erased_through` advanced. On quiet machines 15 erasures beside faults took 2 to 19 s |

## Nine machines

At `6d5c44c`, nine virtual machines of four cores each ran one box of two clusters, one with a spare and one with `--spares 0`. A tenth ran the clients, with the heavy load and the guild.
A loss of power drops unsynced writes. The tables have the longest wait of any client in seconds, which includes the HTTP clients' timeout of a second for each silent box.
The C++ client's longest wait for an acknowledgement is in brackets. Each figure is from one fault.

| Fault | Spare | No spare |
|---|---|---|
| None yet | 0.61 (0.19) | 0.63 (0.17) |
| One box loses power, as shards split from 45 to 80 | 1.50 (0.78) | 1.11 (0.25) |
| Two lose power at once, and their disks, during a split | 1.08 (0.19) | 1.08 (0.71) |
| Two die silently at once, and lose their disks | 1.30 (0.07) | 1.10 (0.45) |
| One loses power, and two more 3 s later; all lose their disks | 1.12 (0.14) | 1.13 (0.46) |
| A blackout during a split, from when the boxes were started | 1.03 (0.75) | 1.22 (0.61) |
| A blackout that wipes two disks, likewise | 1.92 (1.52) | 1.55 (1.08) |
| One is paused for 16 s | 1.25 (0.05) | 1.12 (0.19) |
| One loses 30% of what it sends, and another loses power | 1.11 (0.39) | 1.35 (0.41) |

**Both records passed,** with 38,192 and 37,357 inputs, and also with no excuse for the blackouts, within 2.46 and 2.92 s. Each cluster was backed up 33 times meanwhile. One backup met a blackout and
said so. Five of the backups were restored, and passed.

### A zone's loss

Two more clusters had three zones of three boxes, with round trips of 10 ms between zones. Each lost zone returned with empty disks.

| Zone lost | C++: from an input to its record | C++: acknowledgement | HTTP: a record | Any client |
|---|---|---|---|---|
| None | 0.04; 0.05 | 0.05; 0.05 | 0.10; 0.11 | 0.26; 0.30 |
| The second, silently | 0.06; 0.26 | 0.56; 0.73 | 3.04; 3.11 | 3.24; 3.22 |
| The first, silently, which is the clients' own | **1.93**; 0.91 | 2.20; 1.56 | 3.13; 3.18 | **7.28**; **5.22** |
| The third, by power alone, during a split | 1.67; 1.11 | 2.12; 1.73 | 1.94; 1.22 | 2.23; 1.88 |

Each cell has the cluster with a spare first. The C++ client follows 8 of the 32 walkers, so it can miss the slowest shard.
**Both records broke `pauses_are_short`,** in two and three waits, and kept the other 20 rules. Promise 7 covers only two boxes, but `lost_zone` excuses nothing, and neither did this.
The HTTP clients try boxes in order, and spend 1, 1, 1 and then 2 s on them, so a zone of three neighbours costs them 3 to 5 s whatever the cluster does.

## Changes to tests since `0153e84`

Every removed or replaced line was read, and the additions to old files were searched for skips and waits, up to `e5c335e`. No file was deleted, and no time limit was raised. These ask less than before:

| Test | Change | Judgement |
|---|---|---|
| The simulator's `Nemesis::await_repair` | It waits 100 ms before it recovers lost shards | **Less strict.** A recovery that arrives before the boxes have the newest map is no longer tried. Its comment argues that no operator could be so quick |
| `Compression` | The test that a block which would not shrink is left alone is gone, and the other only reads a block of format 2 | Right if nothing writes compressed blocks any more. `43d8058` does not say so |
| `Lifetime` | An old program's refusal may be on either stream | Slightly less strict. The status and the words are still demanded |
| `dashboard.test.ts` | The failover's mark may appear eventually, and not at once | Slightly less strict. Two assertions were added beside it |
| `figures.test.ts` | The test that the timeline has each event once is gone | The boxes merge it now, and `HistorianTest` has the same case |
| `ModuleFiles`, `Surroundings` | A test of two faults in turn became two tests | Each assertion remains, but the second fault no longer follows the first |
| `Binary`, `Founding` | A reset needs a current client, and IPv4 and IPv6 are founded apart | The behaviour changed on purpose, and both sides are still tested |

The rest are renamings, additions or stricter.

## Not checked in this round

- Anything after `1b9a516`, but see [below](#after-the-last-fixes). Separate machines, and 35 of the scenarios, after `6d5c44c`.
- Full size, and a soak of more than three minutes.
- Two versions on separate machines, and going back to the old one.
- That an erased process is gone at the moment when the command returns, since the search allows 30 s for boxes that were away; and that it is gone from memory, consumers and backups.
- A consumer's quota, its reader's `reset` after a restore, the drift of `every`, and a table's conversion in a deploy.

## After the last fixes

The same kind of machines played all 60 scenarios at `cf45167` with seed 301, and again at `f862f94` with seed 401. The other runs were the earlier failures, new seeds with sick boxes,
and the repeats below. **No run gave a wrong answer or lost an acknowledged input.**

| Product | Runs | Failed | Inputs judged | `long_sickness`, over 5 s | `two_sick`, over 5 s |
|---|---|---|---|---|---|
| `cf45167` | 209 | 6 | 7.6 million | 0 of 50; with no spare 0 of 46 | **1** of 25; with no spare **1** of 26 |
| `f862f94` | 132 | 11 | 2.4 million | 0 of 29; with no spare 0 of 28 | 0 of 1 |

Five of the six runs that had failed now passed: `long_sickness` within 1.39 and 2.18 s, `two_sick --spares 0` within 2.87 and 2.96 s, and `growing` within 4.63 s. `overload` failed again.
When `growing` and `heavy_handlers` failed on seed 301, each was played eight more times at `f862f94`, and eight times at `8596750`, from before the fixes. Those eighteen runs of `8596750`, with two of `overload`, are not in the table above.

| Run | Failed | What the record and the logs show |
|---|---|---|
| `growing`, seed 301 | **9 of 9** after the fixes, at 6.92 to 10.18 s; 2 of 8 before, at 5.64 and 6.18 s | **There is only one fault:** just after a split begins, one node runs a thirtieth of the time for 7 s. Some shards stand still until that ends, and later faults add to the longest waits. In the run that was studied, others answered throughout and no box was taken down. Which commit made it worse is not known |
| `heavy_handlers`, seed 301 | **3 of 9** after the fixes, at 5.68 to 7.24 s; 0 of 8 before | A box is paused for 3 s, and two others die about a second after it wakes. The waits begin with the pause and span both faults, which the manual's exception for a third box may cover. In the first run a process took messages, but no input or timer, for 4 s, although the paused box was out after 0.3 s. Its reader's timeouts added 1.5 s |
| `two_sick`, seed 302 | 7.46 s | b1 died, and the coordinator, b2, lost large packets. **The sound b4 was taken down on b2's word,** and b2 only when b1 was back. b4 had been cut off five times in the seconds before |
| `two_sick --spares 0`, seed 314 | 5.46 s | b3 lost large packets and b2 a fifth of all. b3 was taken down, readmitted 2 s later while it was still sick, and taken down again. b2 stayed in |
| `overload`, seeds 1, 301 and 401 | 3 of 3 after the fixes; 2 of 2 before | Disk use grew by about 400 to 800 MB from each third to the next, as before. Nothing was lost |

Seven machines also lost power, under the heavy load, with a spare and without, at both commits. **All four records passed,** with about two and a half seconds of each blackout excused, and so did five restored backups.

| Fault | Longest wait in the four records, s |
|---|---|
| Two at once, with their disks, during a split | 1.64 |
| One, and two more 3 s later, with their disks | 2.19 |
| A blackout, from when the boxes were started | 1.61 |
| A blackout that wipes two disks, likewise | 2.95, or 5.01 with the outage itself |
| A disk is limited to 20 operations a second, and another box loses power; at `cf45167` only | 1.19 |

The changes to tests from `8596750` to `7236592` were read. One asks less: `ReachesEveryRarePathThatNoStoryDoes` is skipped under the sanitizers, so they no longer see the further seeds that it runs.
The search for erased entries now starts again when a file vanishes, which hides nothing. The new test of late nodes was twice given more load, and kept its assertions. The cures for sick boxes came with no test of their own.
Nothing after `f862f94` was run, and neither were soaks or two versions together.

## The earlier round

This came before splits, consumers and the other features above.

Clients wrote down all that they sent and received while boxes failed under load, and [the rules](../docs/checking.md), then twelve, judged each record.
No test's limits were changed, and every run is counted here, whether it passed or not.

**In short.** No run gave a wrong answer or lost an acknowledged input. **The 5 s bound on a pause did not always hold** when two of five boxes
failed at once and one of them was only lossy or slow. At `92a9cb9` 9 runs of 76 broke it, with waits of up to 7.56 s, where 0.4.0 kept it in five runs of five.
[Two cures followed](#after-the-cures). At `42fcc9a` one run of 47 broke it, and at `f3b3e94`, the last commit of that round, none of 26 did. Those are too few to show that it is gone.

### Promises

The numbers are those of [the promises](../docs/promises.md). Every rule judged every run.

| Promise | How it was checked | Result |
|---|---|---|
| 1. Messages arrive once and in order | Each message's send and arrival are in the outputs, and a sink keeps an account | Held |
| 2. An input is applied once, and survives the loss of two boxes and their disks | Every acknowledged input is sought in the outputs, also after true losses of power with two disks wiped | Held |
| 3. Clients see one execution, and a replaced primary has no effect | Each step's digest follows from the one before, and replies and reads must match it. One box was paused for 15 s | Held |
| 4. A read is never stale | Each read is compared with all that any client had seen before it began | Held |
| 5. A stream is in order, or names its gaps | 35 readers or more in each run, and `slow_reader` | Held |
| 6. A timer fires once and never early | Each timer is in the outputs; `clocks` and `long_idle` | Held, by `now()` |
| 7. No pause is over 5 s | Every wait for an acknowledgement, a read, a step or a record | **[Broken](#where-the-5-s-was-broken)** with a lossy or slow box beside a second fault, but in no run after the last cure. Held for deaths, pauses and cuts |
| 7. The copies return with no operator | The status must be healthy after each fault, and later faults destroy two copies | Held |
| 8. A minority that is cut off is silent | `partitions`, `lost_zone`, and a cut of two machines of seven that clients could still reach | Held |
| 9. Worse faults cost only time | `blackouts`, `bad_disks`, `bad_boots`, and blackouts of seven machines with two disks wiped | Held |
| 10. Overload drops nothing, and a stopped reader holds up nobody | `overload`, `overloaded_rejoin`, `bursts`, `slow_reader` | Held. Disk use [needed a cure](#other-failures) |
| 11. A confirmed change survives a blackout | `confirmed_changes` | Held, for tokens |
| [A deploy](../docs/deploying.md) keeps every state, through deaths | `deploys` and the soaks, between two layouts of one state | Held |
| [After a failure](../docs/failures.md), a box is sent what it missed, a slow one is taken down, and `recover` goes on without lost boxes | `return_with_disk`, `sick_boxes`, `slow_disks`, `recover` | Held for one fault at a time. Beside a second fault, the wrong box was sometimes taken down, or the right one late |
| [A backup](../docs/backup.md) is one cut, and restores whole | [Seven restores](#backups) compared with the record | Held |

### Scenarios and soaks

Each run had a virtual machine of eight cores to itself, except that some at the first two commits ran in pairs. The machines' speeds vary.

| Commit | Played | Passed | Failed | Longest wait, s |
|---|---|---|---|---|
| `3e79f4f` | The scenarios most at risk, and two soaks of 5 minutes | 36 | 5 | 6.43 |
| `27546dd` | Those with sick boxes or overload, and three soaks of 2 to 10 minutes | 15 | 2 | 7.20 |
| `949c780` | All 53 scenarios, four also with `--spares 0`, three soaks of 10 minutes, and further seeds | 73 | 5 | 7.67 |
| `92a9cb9` | The same, and a soak of 5 minutes | 67 | 9 | 7.56 |

The four are `crashes`, `blackouts`, `partitions` and `two_sick`, and they always passed without a spare. The runs at `949c780` and `92a9cb9` each judged over 2.2 million inputs and 8.8 million steps.
With seed 1, all 53 scenarios passed at `949c780`, and all but `lossy_joiner` at `92a9cb9`. **One seed was not enough**: most failures came with others.
Apart from the scenarios in the next table, the longest waits at `92a9cb9` were 4.89 s in `overload` with seed 2, and 3.16 s in `steward_links`.

### Where the 5 s was broken

Each figure is one run's longest wait in seconds, and a bold one failed. A seed repeats the faults but not their timing, so some were played several times.
0.4.0 ran with its own version of the scenarios, and its seed 5 was cut short with no verdict.

| Scenario, seed | 0.4.0 | `3e79f4f` | `27546dd` | `949c780` | `92a9cb9` |
|---|---|---|---|---|---|
| `two_sick`, 1 | | | 3.93 | 2.95 | 3.74 |
| `two_sick`, 2 | 2.11 | **6.43** | **7.20** | 3.12, **6.84**, **7.67** | 3.37, **5.48**, **7.56** |
| `two_sick`, 3 | | | | 2.68 | 4.13 |
| `two_sick`, 4 | 2.23 | | | 4.90, **7.24** | **5.18** |
| `two_sick`, 5 | | | | 1.63, 2.46 | **7.20** |
| `two_sick`, 6 | 3.57 | | | **5.87**, **5.98** | **6.84** |
| `two_sick`, 1, with no spare | | 2.55 | | 2.03 | 2.57 |
| `long_sickness`, 2 | 1.69 | 3.69 | **5.16** | 3.33 | 2.74, 3.36, **6.24** |
| `long_sickness`, 3 | 2.29 | | | 3.00 | **6.28** |
| `long_sickness`, the worst of 1, 4, 5 and 6 that were played | | 1.48 | 1.35 | 3.14 | 2.79 |
| `lossy_joiner`, 1 | | 2.43 | 2.12 | 2.09, 2.12 | **5.17** |
| Soak, 11 | | **5.17** | 1.27 | | 2.11, **5.28** |
| Soaks, other seeds | | 3.16 | 3.16, 3.24 | 2.24, 2.25, 3.16 | 3.20, 4.26 |

The boxes' logs show three patterns. In many of these runs another box had returned less than a second before the faults.

| Pattern | Example at `92a9cb9` |
|---|---|
| A box that loses half its packets is taken down late, or never | In `two_sick` 6, a box with a stuck disk went after 0.5 s, and the lossy one stayed in |
| A box loses only large packets, and the sound end of its link is blamed | In `long_sickness` 3, two sound boxes went in turn, and the sick one stayed in |
| A slow disk is noticed late | In `two_sick` 5, one box died, and another whose syncs took 1.5 s went only after 6.3 s |

The waits just over 5 s may owe something to the HTTP clients, whose first four timeouts add up to 5 s. In the soak that failed at `92a9cb9` the driver itself
was once held up for 6.4 s, though its logs show the second pattern too. [What was changed in answer](busy-or-dead.md#what-longer-runs-found) is recorded with the design.

#### After the cures

| Commit | Its cure | Passed | Failed |
|---|---|---|---|
| `42fcc9a` | A silent box that a shard relies on gets a prompt verdict | 46, within 3.92 s. They include nine runs of `two_sick` on seeds 1 to 6, within 2.82 s, and five of `long_sickness` | The soak with seed 11, at **5.64 s**. One disk was slow, another box lost large packets, and the sound end of its link was blamed |
| `f3b3e94` | Heartbeats are padded while a link is fitful | 26, within 3.56 s: six runs of `long_sickness`, three soaks of 2 minutes with seed 11, and 17 other scenarios | None |

The runs that `f3b3e94` aims at had failed only now and then, so nine passes are weak evidence.

### Other failures

| Commit | Run | Cause | Afterwards |
|---|---|---|---|
| `3e79f4f` | `overload`, seeds 1 and 2; seed 3 passed | Disk use did not level off: 1,085, 1,699 and 2,249 MB over the thirds for seed 2. It was in journals and snapshots | `949c780` [lets the other shards trim the journal](increments.md). All runs since have passed, the first five with 1,197 to 2,053 MB in the last third |
| `3e79f4f` | `large_state` | The test was wrong. It slowed the copy from one holder only, and the copy was complete in 2.7 s, presumably from the other. The status was true: both holders then died, and the state was whole | `056318f` slows both. It passed three trials before that commit, and every run since |

`overload` had also passed once at `27546dd`, before the cure. To see what grew, it was played there with a flood of 150 s. It passed, and disk use swung between 1,700 and 2,600 MB after the first 30 s.

### Seven machines

Seven virtual machines of four cores each ran one box of two clusters, one with a spare and one without. An eighth ran the clients, with `--heavy`.
A loss of power drops unsynced writes. **All four records passed**, each with over 61,000 inputs and 248,000 steps. The table has the longest waits in seconds,
of which a second for each silent box is the HTTP clients' timeout.

| Fault | `949c780`, spare | No spare | `92a9cb9`, spare | No spare |
|---|---|---|---|---|
| None yet | 0.63 | 0.50 | 0.59 | 0.42 |
| One box loses power | 1.04 | 1.06 | 1.10 | 1.07 |
| Two die silently at once, and lose their disks | 2.13 | 2.14 | 2.12 | 2.12 |
| Two lose power 0.6 s apart, and lose their disks | 1.23 | 1.75 | 1.34 | 1.34 |
| Two are cut off for 10 s | 1.42 | 1.21 | 1.42 | 1.10 |
| One is paused for 15 s | 1.12 | 1.13 | 1.20 | 1.26 |
| One loses 20% of what it sends, and another loses power | 1.09 | 1.21 | 1.17 | 1.12 |
| Two blackouts that each wipe two disks, from when the boxes were started again | 2.73 | 2.56 | 3.00 | 3.04 |

Only the 3.4 s or so of each blackout are excused. With them, clients waited up to 6.5 s. A shorter round at `3e79f4f` passed too, within 2.10 s.
An earlier one on machines of two cores had waits of 2.48 s before any fault, which did not recur on four.

### Backups

At `949c780`, a cluster on those machines was backed up 96 times in a row into one folder, under the same load, with 130 MB of state. Meanwhile one box lost power,
then two with their disks, then all, then one. The clients' record passed, within 1.47 s. The five backups that met the blackout failed and said so. The other 91 took 0.7 to 4.8 s.

Seven were restored, each into a new cluster of four boxes with no module: the four that ran through the deaths, the folder as the first failed backup left it,
the first after the blackout, and the last. **All seven passed all of these checks.**

| The manual says | Check |
|---|---|
| A cut includes every input that was acknowledged before it began | Each restored state is one that the record shows, and no older than anything that a client knew by then |
| A message that was handled was also sent | True of every message. A scan with `mail=true` has as many on their way as the record implies, which was 0 to 7 |
| A restored cluster is held | An input gets 503, and no state changes for 1.5 s |
| It has the kept records | Each is read again, up to 93,655 of them, and equals the original |
| After `release`, timers fire and messages are delivered once | The record up to the cut, joined to what followed, passes the rules for history, streams, inputs, messages, timers and draws. The large states are whole |
| A reader past the cut gets `reset` | Each output gives it, with the cut's position |
| A repeat is a duplicate, and a producer that had sent more gets 409 | About 130 repeats, with numbers and keys, and 85 to 113 gaps in each. The expected input is then saved |
| A damaged backup is refused | One was tried with a flipped bit, and `restore` named the pack |

### Changes to tests

The last commits before the check were read for anything that makes a test easier to pass. None does.

| Commit | Change | Judgement |
|---|---|---|
| `954379a`, `7ca3adf` | Each adds a test | Nothing is changed or removed |
| `abef094` | A deploy must switch 40 shards, and not 20 | As exact as before. The default number of shards changed in `cb5bde6` |
| `97248a3` | The planted bug `late-answer-counts` goes, with its disabled test. `abef094` adds a stepped test in its place | Stricter than a disabled test: with the bug put back, the new one fails. The simulator's seeds still cannot be relied on to find that bug |

### Not checked

- At `f3b3e94`: `two_sick` and 34 other scenarios, and any cluster with no spare. After `92a9cb9`: separate machines, and a soak of ten minutes. After `949c780`: backups.
- Full size, and the README's figures. These clusters had at most nine boxes and a light load; [the benchmark](../docs/benchmark.md) has the rest.
- A soak of more than ten minutes. Memory and disk are judged only in runs of twenty, so a slow leak would not have shown.
- A box that loses large packets or has a slow disk, on separate machines.
- Hooks, refused deploys, rollbacks and lost module files; the loss of every disk; an interrupted restore; parking and watches after a restore; CSV.
- All that [the rules leave to other tests](../docs/checking.md#what-these-rules-do-not-check).
