# A deposed primary keeps its state

**Problem.** A primary runs an entry before it is committed. If the next term drops that entry, the copy loads its state again, which takes seconds. On 24 machines that happened 113 times in 26 s with no fault.

## Why entries were dropped

| Cause | Cure |
|---|---|
| Most take-overs were needless | [Suspect rightly](suspecting.md) |
| A primary that handed over shipped its tail at the link's pace, so the successor began without its end | It sends the successor all the rest before it resigns |
| A primary woke from a stall, and ran the inputs that had piled up before it read of its successor | After a stall of 30 ms, or a refusal, it runs only committed entries until a new one is committed |
| The stall came while the node ran a draft, which no other member had yet | **Not cured** |
| The box's links stalled, while its lane went on | **Not cured** |

The last two now cost a load only in a stall that is over twice as long as any of late, or longer than 0.6 s. Neither cure changes a rule of commit or election: one only delays an order to the node, and the other only sends entries sooner.

In [the simulator's 96 stalls](suspecting.md#measured), suspecting rightly cuts the loads from 74 to 6. Without it, running nothing on waking cuts them only from 81 to 74, and with it that gains nothing measurable.
Code takes no time there, so those loads mostly follow stalls of links. Each of the two cures has a story that counts a load without it.

On real processes, ten million meters ran on six boxes, one of which stopped for 120 ms every two seconds. Three runs had 0, 4 and 0 loads, and longest waits of 332 to 383 ms. The four were not traced, and fit a first stall that met a draft.
`KnownBugHiccups.*` shows what is left.

Decisions by the clock can still make a copy load again, if it ran ahead of the transcripts. None of the runs here counted such a load.

## Options

| Option | Verdict |
|---|---|
| Always run only committed entries | Built, as `Tuning::runs_only_committed`, and off. In [the simulator's 96 stalls](suspecting.md#measured) it left no load, where there are 6. But each hop needs a second commit, for its transcript, and the longest calm wait rose from 27 to 47 ms. It was not measured on real processes, where the beat would add more |
| Ship a draft before the node runs it | Reasoned: it doubles the log's packets, and does not help when the links stall |
| Let a claim wait for the old primary's promise, which carries its tail | Reasoned: a dead primary looks the same, so every death would wait. For a hand-over it would do, but each repeat of the claim would bring the tail again over a full link |
| Undo: keep what each uncommitted entry overwrote | Not built. It costs every event a copy, a large process a save, and each table of the shard a way back |
| **Mend from a peer** | Not built, and the one to build next. See below |

## Mending from a peer

If each record has the index of the entry that last changed it, the deposed primary can list the processes that its dropped entries touched. It asks a live copy for an increment that has the shard's tables, those processes, and
those that have changed there since the two logs parted. It loads that over its own state. This costs an event one store, works for large states and for decisions by the clock, and has an oracle in the snapshot's digest.
It needs a node that can load an increment into a live shard, and a way to name the processes that have ended.
