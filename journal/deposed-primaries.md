# A deposed primary keeps its state

**Problem.** A primary runs an entry before it is committed. If the next term drops that entry, the copy loads its state again, which takes seconds. On 24 machines that happened 113 times in 26 s with no fault.

## Why entries were dropped

| Cause | Cure |
|---|---|
| Most take-overs were needless | [Suspect rightly](suspecting.md) |
| A primary that handed over shipped its tail at the link's pace, so the successor began without its end | It sends the successor all the rest before it resigns |
| A primary woke from a stall, and ran the inputs that had piled up before it read of its successor | After a stall of 30 ms, or a refusal, it runs only committed entries until a new one is committed |
| The stall came while the node ran a draft, which no other member had yet | [Mend it from its successor](#mending-from-a-peer) |
| The box's links stalled, while its lane went on | Likewise |

The last two happen only in a stall that is over twice as long as any of late, or longer than 0.6 s. Neither of the two cures before them changes a rule of commit or election: one only delays an order to the node, and the other only sends entries sooner.

In [the simulator's 96 stalls](suspecting.md#measured), suspecting rightly cuts the loads from 74 to 6. Without it, running nothing on waking cuts them only from 81 to 74, and with it that gains nothing measurable.
Code takes no time there, so those loads mostly follow stalls of links. Each of the two cures has a story that counts a load without it.

On real processes, ten million meters ran on six boxes, one of which stopped for 120 ms every two seconds. Three runs had 0, 4 and 0 loads, and longest waits of 332 to 383 ms. The four were not traced, and fit a first stall that met a draft.
That was before mending.

Decisions by the clock also made a copy load again, if it ran ahead of the transcripts. A backup is now mended then too.

## Options

| Option | Verdict |
|---|---|
| Always run only committed entries | Built, as `Tuning::runs_only_committed`, and off. In [the simulator's 96 stalls](suspecting.md#measured) it left no load, where there are 6. But each hop needs a second commit, for its transcript, and the longest calm wait rose from 27 to 47 ms. It was not measured on real processes, where the beat would add more |
| Ship a draft before the node runs it | Reasoned: it doubles the log's packets, and does not help when the links stall |
| Let a claim wait for the old primary's promise, which carries its tail | Reasoned: a dead primary looks the same, so every death would wait. For a hand-over it would do, but each repeat of the claim would bring the tail again over a full link |
| Undo: keep what each uncommitted entry overwrote | Not built. Saving a meter takes 850 ns and its event 760, so it would about double what a primary spends on every event. A large process costs a whole save, and each table of the shard needs a way back |
| **Mend from a peer** | Chosen. See below |

## Mending from a peer

The deposed primary lists the processes that its dropped entries changed. The new primary sends a *patch*: one layer of a snapshot with the shard's tables, those processes, and those that it has changed itself since the logs parted.
The node loads that into a new shard as it would any snapshot, and takes each process that the patch lacks from the old one. One that is awake is moved where it lies, so a large state costs no more than a small one.

| Choice | Why |
|---|---|
| A new shard, and not an increment into the live one | Every table and index is then built by the code that loads, so none can keep something of a dropped entry. The price is a walk over all processes, which was not timed |
| A list of changed places, in steps of 50 ms | The history of increments has steps of 1,024 entries, in which most meters change. It serves only for older entries |
| Processes are named by place | One that has ended or moved needs no name |
| The node checks that the patch has all that it changed | A wrong patch then costs a load, and never a state |
| A verdict on a handler, a split, a copy that differs, or 3 s with no patch all mean a load | A verdict rewrites what came before the logs parted, and only running a split makes its half |

**Wrong guess:** that the round in each home would say what changed. Settling and resting both clear it.

A mended copy rests on its primary's word for the patched processes, as a joiner does for all.

| Ten million meters, and a box that stops for 120 ms every two seconds. Three runs each, in turn | 2ce8a7c7 | 8047cd6f |
|---|---|---|
| Loads | 4, 0, 3 | **0, 0, 0** |
| Primaries replaced | 14, 14, 16 | 14, 14, 16 |
| Longest wait, ms | 339, 326, 397 | 293, 437, 334 |
| Cores; with no stalls | 8.0, 7.5, 7.8; 8.8, 7.3, 8.4 | 8.7, 7.6, 8.3; 8.5, 7.7, 7.9 |

A build with an oracle compared each mended shard with its primary's, byte for byte. All 5,607 mends in 12,850 seeds were equal. In those seeds' faults only about half of the cut copies are mended, and the rest load.
Three of the seeds waited 5.1 to 5.9 s for an acknowledgement, all with handlers that overrun at random. Two had mends in that time and one had none, and the cause was not found.
