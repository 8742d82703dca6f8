# Slow inputs that arrive together stopped their shard

**Found by** a model testing slow handlers. 300 inputs of 50 ms for one process held up its shard for 15 s.

**Cause.** An input cannot wait as mail, so only their number bounds an entry.

**Two failed attempts.** A transcript now [lists the inputs that were turned away](replay-drops-inputs.md), so the primary may answer `Busy` for time. Two rules were tried, and both were taken back.

| Rule | Result |
|---|---|
| A debt of 1.5 s, which the logged time pays off | A client of `Overruns.ThatCopiesSeeDifferentlyChangeNoAnswer` waited 16 s |
| 1.5 s for the inputs that were logged within 100 ms | That story and the test below passed, but in seed 969 a client waited 6.3 s. Why was not traced |

In both runs the copies' clocks disagree on which handlers are slow.

**Fix.** Those rules went by the clock at every input, so a backup that had run ahead could differ again and again. Now the clock decides once. When a shard's inputs are a second in debt, the transcript marks each process
that goes on taking time. The line says how many inputs it takes for each Tick: 1.25 s of them, from 4 to 32. A second line comes only if it at least halves that. The primary's next pace for it lifts the mark. The 300 inputs now take 1.05 s in their first entry.

A fixed limit of four was tried first. Each round of repeats then did only 0.2 s of work, and 69 of the 300 had run after twelve rounds.
The limit then came from the process's rate of events. A model testing that fix sent quick inputs first, and a bystander waited 8.2 s.

Halving the limit at every overrun, down to one, brought the old waits back in the simulator: 10 s in one of 1,584 seeds.

In another seed a backup that had run ahead turned away the input on which its primary failed, so the primary's copy was given up. A backup now bears a debt of 1.5 s, so it limits later than its primary unless their clocks differ by half.

Where they did, that still cost a failover, until [such a backup ceased to count as a witness](hurried-backup-clears-a-failure.md).

**One input for each of many processes.** No limit for one process helps there: 200 of 50 ms took 10 s in one entry. Marks now count towards [a respite](many-loops-stop-a-shard.md), in which like inputs are answered `Busy` until the next Tick.
Of 3,750 seeds whose clocks disagree, five had a wait of 5 to 7 s without that, and four with it.

**Tests.** `SlowProcesses.InputsThatArriveTogetherHoldUpTheirShardForUnderFiveSeconds`, `SlowProcesses.HundredsWithOneInputEachHoldUpTheirShardForUnderFiveSeconds` and `SlowProcesses.InputsThatTurnQuickAreSoonTakenFreelyAgain`.
