# A replay crashed on an event that the cluster had undone

**Found by** a model checking spares and splits. A node undoes a clean crash on the spot while its shard is cautious. Only a transcript records that, and a log of protocol 8 has none, so `tandem replay` ran the event and crashed.

**Cause.** The tool had no handler for signals, as a node has.

**Fix.** `tools/replay/crash_catcher.cpp` undoes a crash wherever the runtime is ready to. With `--run-faults` it is left out, so that a debugger gets the crash.

**Test.** `Replay.ACrashThatThePrimaryUndidIsUndoneAgainWhereNoTranscriptTellsOfIt`.
