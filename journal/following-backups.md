# Backups that follow: series of differences, and pins in place of locks

**Problem.** A second site that started from the last backup paid an invoice that had been cancelled, and backups could not leave the machine. Cuts must be at most 10 s apart, be kept for weeks in a bucket, and not upload the state each time.
At one every 5 s, 35 days are 600,000 cuts.

## What a cut stores

The options were reasoned, and only the last was built.

| Option | Verdict |
|---|---|
| A [folder's manifest](backups.md) for each cut, over shared packs | After random changes it has a range for each process, so it is itself a whole upload. A restore would need a request for each range, each cut reads the one before, and deleting needs counts of references |
| The shards' logs | It would lose less than a second, and read no state. But a restore would replay with the old program and the old shards, and the full load logs hundreds of megabytes a second |
| The processes that changed | A meter changes a few bytes of its 16 KiB. A folder's backup, which works so, added 168 of 509 MB after a second at 100,000 messages a second |
| **The chunks that changed, and runs to copy from the cut before** | Chosen. After five seconds at half that rate it adds 12 to 19 MB |

A chunk ends with its item, or where a hash of the content says, since varints and windows of records shift all that follows them. The command knows nothing of what an item holds.
States repeat themselves, and a plain table of hashes would send every run of zeros to the first one, which makes a piece for each chunk of an unchanged state. So the chunk after the last match is tried first.

All shards of a cut share its packs, and a small cut is one object. An object for each of 40 shards would be 24 million in 35 days. No object is large enough to need an upload in parts, so an interrupted one leaves nothing.

A restore joins the recipes of up to 17,280 cuts in pairs, fetches each pack that is still needed once, and scatters it into a local file. A checksum of each shard's whole stream, made as the cluster gave it, then checks all of that.

**A restart uploads a whole cut.** Going on with the old series would mean downloading it to learn its chunks, which is as many bytes, and those cost money. A split likewise uploads the halves that moved: 20 of 99 MB for four of ten shards.

## Who may delete

| Option | Verdict |
|---|---|
| One writer, with a lease in the bucket | A command that is killed and started again would wait out its own lease, which is longer than 10 s |
| A conditional write that fences the old writer | Not every store has one, and it does nothing for readers |
| **Each writer has series of its own, and whoever uses one pins it** | Chosen. A series is deleted whole, so nothing is counted |

The pin and the series' entry in the list are two flags, each written before the other is read. Pins expire by the newest pin's time, so only the store's clock counts. A writer that was paused past its pin looks for the entry after each cut.
Each cut names the one that it builds on, since a request that seemed to fail may have stored one in between.

`--keep` has no default. With one, a restart that forgot `--keep 365d` would delete eleven months.

## The age

The map would change every 5 s, and a figure in the shards could not be scraped during an outage. The time therefore travels with the history's symptoms, which merge by the maximum.
The cuts are left out of the history's actions, whose 1,000 entries they would fill in 83 minutes.

## Measured

The machine's 32 cores were shared with builds and other clusters, at a load of 55 to 100. The grid ran on five boxes, with states of 16 KiB that hardly compress.

| Run | Result |
|---|---|
| 30,000 processes at 50,000 messages a second, to SeaweedFS | The first cut stored 456 of 508 MB. The next four added 18.9, 12.2, 14.0 and 14.7 MB, and one with only timers running 1.6 MB. The command used 11 s of processor time for the six, and 447 MB of memory |
| Its restore into three boxes | 4.0 s |
| 6,000 processes, most of them cold, over HTTPS, with a box frozen for 20 s and a split | A cut of 99 MB took about 0.4 s and added 2.5 to 3.4 MB. The freeze put 6.7 s between two cuts and made one take 3.8 s, so the last stored cut was once **10.4 s** old |
| 12,000 processes at 20,000 a second for 15 s, three runs each in turn. Longest waits without a backup | 158, 115 and 128 ms |
| With one that follows | 310, 92 and 172 ms |

SeaweedFS holds up writes for its first 15 s. Several of its settings did not change that, so the test of the 10 s takes a single backup first.

## An independent test

1,500 purses paid each other over four hops, at about 300 uneven inputs and four broadcasts a second, with a cut each second. Cuts were restored into new clusters and released.
Money had to sum to zero, and each purse had to have every broadcast once. A cut that was named by its time also had to hold each input acknowledged before it, and none sent later. All 94 restores that finished passed.

| Tried | Result |
|---|---|
| A split, a deploy and an erasure with a box frozen for 0.5 s in each 0.9 s, then a box's death. To a folder, and to a bucket with `--memory 1` | Cuts after the erasure lacked the process. The erasure took 5 to 18 s, and once over 30 s. The lag without a backup made it take up to 8 s |
| Two followers with `--keep 3s`, one of them killed 17 times, beside 23 restores from a folder and 27 from a bucket | No restore failed. With the bucket, **no new cut was stored in the last 15 s or so** |
| The same, with a kill every second or faster | In all three runs, the cuts of dead commands took the eight places for backups, which each keeps for 60 s. The sound follower had stored nothing for 26, 35 and 59 s when the runs ended. That is the likely cause of the row above |
| SeaweedFS frozen for 12 s, and then killed | The follower went on by itself |
| A folder with a backup of 0.5.1, and `--at` before, between and after the cuts | The right cut, or a clear refusal |
| A damaged or missing object | The restore refused, and an earlier cut was sound. **The follower went on reporting cuts that could not be restored** |
| Bad keys and addresses | No key from the environment was printed. **A password within an address or an endpoint was** |

Messages now hide such a password. The follower lists its series every 10 minutes, and begins a new one if an object is missing. Before, its cuts could be useless for up to a day.
It does not look for damage, which would mean reading the series back. The manual asks for 10 s between restarts; a shorter lease for a follower's cuts was not tried.

## Not solved

**Each cut is read whole from the cluster.** A backup of the full size took 24 s in 0.5.1, and the national load has many times that state. Following was not tried at either size.
The cure is for a shard to name the runs of processes that have not changed since an earlier cut. The stored format would stay, since a recipe already copies runs.
