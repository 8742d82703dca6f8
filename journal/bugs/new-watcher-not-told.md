# A watcher's new life was not told of a process that had just ended

A model testing the runtime found it. A watcher got its `Exited` and exited. Its next life watched the same process within the minute, and got nothing.

**Cause.** The ended process's shard remembers by name who has been told, so that a supervisor does not go round for ever. A watcher's exit cleared that only for watches that were still open.

**Fix.** From protocol 8 a watcher remembers for four sweeps whose end it has been told of, and its exit clears those too. Putting the life into the watch would have needed an id in every process.

**Test.** `Lives.AWatchersNextLifeIsToldOfAnEndThatItsLastOneHeardOf` in `tests/runtime`.
