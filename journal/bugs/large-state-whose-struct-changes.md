# Open: converting one large state can stop its shard for over 5 s

**Found by** the model that fixed deploys. One process had 220 MB of small structs, and the deploy added a field to them. At a load of 75 to 91 on 32
cores, its neighbours waited 24 s, and the command gave up with nothing switched.

**Cause.** A state is converted in one step of the log, on trial and again at the switch. That took 3.4 s of processor time, and 5.9 s to remove the
field again. A check that outlasts the gateway's 10 s is then begun afresh by the command.

**Attempts.** Converting in one pass where fields keep their order gave those figures. The converter now also plans each pair of types once, where it paired the fields by name for each value.
On three million random types, changes and values it gave the same bytes and refusals as before. That is kept, and is still not enough. Both tables were measured at a load of 60 to 90.

| 256 MiB of one-byte fields | Processor time before | Now |
|---|---|---|
| A field is widened | 11.4 s | 4.7 s |
| One is added | 9.6 s | 4.0 s |
| One is removed | 13.4 s | 6.6 s |
| They are reordered | 10.8 s | 7.9 s |

| A state of 200 MB on five boxes | The neighbours' wait before | Now |
|---|---|---|
| A field is added | 13.1 s | 8.7 s |
| It is removed again | 15.7 s | 5.7 s |

**What is left.** The step also saves the old state and loads the new one, which is the module's own code, as a hook is. None of the three can be run in pieces, and a node's heap and guard allow only one thread.
The cure is to convert in another process while only that one waits.

**Test.** `LargeState.HasItsFieldsPairedOnceAndNotForEachValue`, and the expected failure `KnownBugLargeState.IsConvertedOverSeveralEntries`.
