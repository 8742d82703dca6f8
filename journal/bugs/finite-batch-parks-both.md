# One finite batch parked two processes on each other for good

A model testing the runtime found it. A planner sent a slow worker 100 MB of items in one event, and the worker replied with as much. Both parked, each "until the other goes on", and only a kill ended it.

**Cause.** Over 64 MiB of mail halts a process's feeders, and a halted process does not work off its own mail. The replies filled the halted planner's mail, which halted the worker.

**Fix.** From protocol 8 that halt does not bind a process which is halting its own feeders. Every member of a cycle of halts is one, so all go on. Memory must still be bounded when a flood feeds itself, so a second halt, at 256 MiB, binds everybody.
A cycle in which each has that much waiting still needs a kill. No rule can both bound the mail and let every finite flood through.

**Test.** `Pressure.TwoThatHaveFilledEachOthersMailWorkItOff` in `tests/runtime`.
