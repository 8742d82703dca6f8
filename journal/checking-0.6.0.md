# The last check of 0.6.0

A model that wrote none of the code under test checked the promises on real local clusters, and fuzzed the new formats. It covers installed builds from about 8e7a26b to 9f071d6.
The machine had a load of 20 to 340 on 32 cores, so this says much about answers, and little about waits.

## The record

Each box ran in a network namespace of its own. HTTP clients, the three client libraries and a mock of an outside service recorded all that they sent and got.
Shards had five members, and in most runs all boxes but one had next to no memory for processes. One module held C++ and TypeScript processes.
Splits, deploys that reorder fields, single backups, a following backup and erasures ran throughout.

| Promise | How the record was held to it |
|---|---|
| [1, 3, 6 and 15 to 17](../docs/promises.md): messages, one execution, timers, broadcasts, tables and asks | Each event emits its cause and all that it did. Every act must have exactly its effects, in order |
| 2, 4, 5, 8 and 13: inputs, reads, streams, minorities and consumers | Every answer, read and stream is compared with those events, and with what any client had seen before |
| 7, 9 and 12: pauses, worse faults, splits and upgrades | Waits count in the runs that stay within two faults or one site. Every run must end healthy, with no operator |
| 10: overload and credits | Bursts of 2,500 and 6,000 slow inputs go to one or two processes, over HTTP and from C++. Each reply must have its input's own number |
| 11 and 19: tokens and erasure | Each token is tried at the end. After each erasure, every running box's files are searched |
| 14: backups and scans | A scan must be one cut, and in the later runs a state of 2 or 64 KiB must match its own sum. In most runs the last cut is restored, and its whole history is checked again |
| [Services](../docs/services.md) | A call has one key and one body, and ends once, with the service's own answer. A random number in it shows if it left before its commit. A named call keeps its key through a restore |
| [TypeScript](../docs/typescript-processes.md#waiting) | A handler asks a process, sleeps and calls a service. Each step comes once and in order, and its variables outlast the waits |

Promise 18, on refused deploys, was left to the scripts below. The checks of services and TypeScript noticed all ten falsifications of a sound record that were tried.

| Cluster | Faults |
|---|---|
| Six boxes in three sites | A site loses power, pauses or is cut off, or a link between sites fails, flaps or moves. It returns with the same, old or empty disks, also through a blackout |
| Five or six boxes | Two executing members return with old or empty disks, with or without a blackout |
| Five to seven boxes, some restored from a backup | Any number of kills, pauses, cuts, lossy links, and stuck or nearly full disks |
| Five boxes of 0.5.1, without the new features | A roll and the upgrade, amid faults |

In most runs one more box lagged by up to half a second, again and again.

## What it showed

In 38 runs, with 295,000 inputs of the main load, 47,000 attempts at services and 23 restores, nothing was lost, repeated or reordered.

| Find | Outcome |
|---|---|
| `now()` jumped 1.06 s ahead at a failover | [Fixed](bugs/clock-ahead-after-a-stall.md). The checker had allowed 0.25 s, and now allows 5 ms |
| In two runs `tandem erase` returned while a box that had just come back still had the input | Both were before e13f717. None of the 497 erasures since then left anything |
| In three runs within promise 7, an acknowledgement waited 5.4, 6.5 and 10.8 s | Not settled. The load was over 100, the clients themselves stalled for about 2 s, and no message waited over 2.4 s. The same seeds waited 1.4 to 1.7 s when the load was about half of that |
| A fourth run reported a wait of 5.05 s | It came with a blackout, which the checker should not have counted |
| An alert says that three disks have gone back, though each had caught up before the next | As documented. It named only disks that had |
| An earlier run on a restored cluster reported two 404s for a living process | A fault of the checker. It took [plain ids](plain-ids.md) for record numbers, and so looked for an exit beyond the last record. The process had exited 2.4 s before. With the offset taken off, that saved record has no complaint left |

## The scripts for earlier bugs

201 scripts, which lie outside the repository, each reproduce a bug of 0.5.0 or 0.5.1 on a running cluster. 196 held at the first run, on about 8e7a26b. No trigger was changed.

| The others | Verdict |
|---|---|
| Three ran while another program filled the machine's disk | They held when run again |
| An input waits behind 15,000 slow ones, and the script gives up after 40 s | It failed all four times. That mail takes 37 s of this processor, and 0.5.1 needed 38 s beside this version's 42 s. Given 150 s, the input got its right reply |
| A restored cluster pays an invoice that was cancelled after the backup | It fails, as it must. That is [the limit of any restore](../docs/promises.md#where-it-ends), and a backup that follows only narrows it |

The 21 scripts on backups held again at 9f071d6, after cuts had changed.

## After the last fix

Eight of the storms and all the scripts ran again with new seeds at 5022177, and once more at a0c6a8d. Every storm held. The three that judge the 5 s bound waited at most 1.2 s, and the others up to 22 s.
Both times 199 of the 201 scripts held. One failure was the restore's limit. The other was the client that gives up after 40 s behind about as much slow mail. It got the right reply when given 150 s, and passed unchanged once on an idle machine.

## Fuzzing

The targets that log entries had never logged `UseProtocol`, so they ran only the oldest rules. Seventeen targets were added to `tests/fuzz`, and most of those for nodes compare a cold backup with a warm primary.
Twenty-one targets then ran for 45 s to 15 minutes each under the sanitizers, on 6.9 million inputs. That is shallow, since some for nodes managed only 50 to 300 inputs a second.

Every find needs bytes that Tandem never writes, under a right checksum.

| Find | Outcome |
|---|---|
| A restored process with two deadlines of one id was put to rest with a wrong count, and stopped its node on waking | It is refused |
| A restored consumer's record of number zero made a snapshot that could not be loaded | It is refused |
| A cut whose stream claims far more bytes than its pieces have made a restore run without end | It is refused |
| A cut that claims petabytes of packs is planned in full before the first is missed | Left. A bound by free space might refuse a sound restore. The target passes such cuts over |
| Times that lie 100,000 years off in a snapshot overflow a subscription's lease | One of two places was rewritten. The other is left, and `split_half` stops at it after some minutes |
| A cold copy keeps a needlessly long varint in a restored state, where a warm one shortens it | Left, since the value is the same. That target compares only warm copies |

## What was not tried

- Losing unsynced writes, stepped clocks, a steady delay on a link, and `tandem recover` under this load.
- Buckets and Kafka. The following backup went to a folder.
- Fuzzing what libraries parse, such as a service's HTTP and a bucket's XML, and the journals of TypeScript handlers.
