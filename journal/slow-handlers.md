# Bounding slow handlers by time

**Problem.** [Pacing](back-pressure.md) acts through a note in the log, which comes too late for work that is logged already. The only bound on that was a count: 256 events, and none for a process that was busy before.
So 250 messages of 50 ms stopped a shard for 12.5 s, and 1,000 of 10 ms to a busy process for 10 s.

## Options

| Option | Verdict |
|---|---|
| A lower count | Reasoned. Any count is too high for some handler, and too low for a busy feeder |
| Send every busy process's messages through its mail | Reasoned. The busiest processes would pay a copy and a Tick for each |
| Read the clock at every 16th event | Reasoned. Sixteen events may take 16 s |
| **Use the guard's samples, and log the decision in the entry's transcript** | Chosen |

The guard's timer already interrupts a node after each 10 ms of processor time. It now also adds to a counter, and the end of each event compares that with the last value seen. So the flat loop reads no clock, and
a node that only waited for a core blames nobody. The time is a debt of the process, which the logged time pays off. That also catches a burst that is spread over many entries.

With a debt of 0.4 s the process goes on trial, its run ends, and the transcript gets a line. Copies that follow the transcript do the same at the same event.

| In the runtime's tests, by the handlers' own clock | Longest entry before | After |
|---|---|---|
| 250 messages of 50 ms to an idle process | 12.5 s | Under 0.5 s |
| 1,000 of 10 ms to a busy one | 10 s | Under 0.5 s |

**Why so late as 0.4 s.** A backup runs ahead of the transcripts once its primary's node is 100 ms late. It then decides by its own samples, and is loaded again if it stopped at another event.
That must stay rare, and a paced process never has such a debt. For the same reason inputs are not charged: they cannot wait as mail, so a flood of them would overrun at every Tick.

## What it brought to light

Until now only a handler that is not deterministic could make two copies' transcripts differ, and the simulator's cells are deterministic. So we gave each copy a clock by which a quarter of all events seem to take a second.
**Five of 600 seeds then failed, four of them with a record that did not follow from the one before.**

A backup that had run ahead took over while the transcript of that entry was logged but not committed. It logged its own transcripts of the later entries, which came from a state that the log did not lead to.
It was then loaded again, and adopted those records. A new primary now logs nothing from its node until what it ran ahead has been compared. The same 600 seeds then passed, and one seed in 16 keeps that clock.
Two of 1,500 new seeds then showed such a primary raising a false alert that its copy differed. It is now simply loaded again.

**That cure had missed drafts,** which reach the node by another way. Seed 5004393, one of 12,000 new ones, showed it only after the gate had passed. A primary ran a draft and resigned, its successor logged another transcript
of that entry, and the first led again before it knew of the commit. A draft now counts as having run ahead too. With it, the trace is the same up to that take-over, and then passes. So did 11,159 new seeds that all had the fickle clock.

By reasoning, a Park could also have named an innocent event, since it counts steps and a second run may stop elsewhere. So a process that has overrun gets no more mail in that entry.

## Endless loops

Each loop costs its shard the second that a handler may take, so six cost over 6 s.

| Option | Verdict |
|---|---|
| Jump out of the loop and undo the event | Reasoned. It saves the node's restart but not the second, and the loop may be inside the allocator |
| A shorter limit for all handlers after a loop | Reasoned. It would park sound processes that compute for long |
| **A shorter limit for the same type and message, from the third loop on** | Chosen. Six loops take 3.2 s on a real node |

The price is that a sound event of that very handler may park if it takes over 125 ms while others loop. It loses nothing, and can be resumed a minute later. An event with a logged transcript always has the whole second, so no replay fails by this.
About twenty loops in a row still add up to 5 s.
