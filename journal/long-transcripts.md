# Long transcripts

**Problem.** An event may emit 128 MiB, and an entry may hold many such events. The primary logged an entry's whole [transcript](transcripts.md) in one turn, copying it into the journal,
the log and its own list of pieces. Its box was taken out with "stuck lane (for 522 ms)". `Clients.LargeAnswersDoNotCrowdOutTheLog`, which emits 100 MB, failed with three failovers.

The table has the longest wait of a bystander, on four boxes with two shards. Each figure is one run. The machine has 32 cores, and its load fell from 150 to 75 meanwhile, which favours the last column.

| One batch of inputs | 0.5.1 | Logged in one turn | Now |
|---|---|---|---|
| One event of 125 MB | 0.4 s | 17.4 s with four failovers; 5.8 s with one | 0.5 s |
| Ten events of 100 MB | 1.2 s | No result within about a minute | 0.7 s |
| One event of 125 MB that cannot be compressed | | | 2.5 s |
| Four events of 100 MB that cannot be compressed | | | 7.0 s |

No run of the last column had a failover. Three changes were made together, and the last two rows show the first two without the third:

| Change | Why |
|---|---|
| The primary logs pieces only while less than `tail_that_slows` is uncommitted, and counts the rest as part of its tail | It bounds the work of a turn |
| An entry's inputs are answered `Busy` once its transcript has 32 MiB | The transcript is held whole, where an output is trimmed as it grows. A copy that follows takes the length from the logged transcript, so a fickle neighbour cannot change the verdict |
| The node compresses a transcript of 64 KiB or more | Many records of one event are usually alike. The lanes never see the plain form |

Two other options were only reasoned about. Logging a hash in place of long records would let a fickle handler replace them. A lower limit on what an event emits would break programs that work with 0.5.1.

## Letting the others pass

In the last row the bystander waited for all four events. The first one's entry answered the other three `Busy`. Their repeats were waiting at the primary when it had room again, so they shared the bystander's entry, each time.

| Option | Verdict |
|---|---|
| Press the process for a time that follows from its bytes | Reasoned. It is replicated state, so it cannot know the disks' speed. At 32 MB/s the second row would take 30 s |
| Let a bystander's answer leave before earlier transcripts are committed | Reasoned. Consumers' stamps count through the whole shard, so its records depend on them |
| **The primary turns away the inputs of all who had one in that entry, until 50 ms after its transcript is committed** | Chosen. No replay changes, and it lasts just as long as the disks take |

With four events of 100 MB for one process, the bystander's longest wait fell from 2.6 s to 1.4 s, which is the time of one event. All four took 6.8 and 5.4 s. That is one run of each, at a load of about 30.

## What is left

- A transcript still crosses the pipe to or from a node as one frame, and the lane copies it whole once or twice. A box's memory peaked at 1.4 GiB in the third row, and at 3 GiB in the fourth.
- Messages and timers could still make a transcript of any length, [until 0.6.1](bugs/messages-make-a-long-transcript.md).
- Bystanders still wait for one long transcript, and for several if their inputs were logged in separate entries before the first had run.
