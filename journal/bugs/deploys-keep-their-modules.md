# Every module that was ever deployed stayed in memory

**Found by** a model testing long runs.

**How it showed.** Each deploy cost every node an open file, five mappings and the module's memory, which is 4 MiB for TypeScript.

**Cause.** A message, a timer or a kept record may be of any earlier module, and nothing counts those. So `Programs` unloaded nothing. Each gateway thread also parsed every description for itself.

**Fix.** All of those need only a module's description. A `Program` now lasts, and its code comes and goes. Between entries, after a switch or a first load, a node unloads the code that has no objects, that no shard runs
or has prepared, and that is not among the three asked for last. A rollback loads it again. Modules and threads with the same description share one `Schema`.

MiB on one of five boxes, after 10 and after 300 deploys. Its two nodes are summed, with their shared memory.

| Each deploy | Nodes before | Nodes now | Host before | Host now |
|---|---|---|---|---|
| C++, with the same types | | 6 and 8 | | 66 and 68 |
| C++, with a field renamed | 6 and 95 | 8 and 16 | 66 and 73 | 67 and 72 |
| TypeScript, with a field renamed | 100 and 2,538 | 34 and 38 | 87 and 90 | 82 and 86 |

The nodes' open files stay at 20, where they reached 616.

**Traps.**

- To drop a whole `Program` is unsafe. Resting processes, cuts and tables point to its types, and nothing counts those pointers.
- The loader knows a library by its path, which here is a descriptor's number. So the descriptor is closed only if the loader has really let go.
- A library may allocate for itself while a module loads. So a module's heap is freed only if it is empty.
- A message that fails its vetting is tried on the code of every earlier module. Such code stays, or each of those messages would load it all again.

**What stays.** A deploy that changes the types leaves their description, which was 6 to 20 KB for each node. The files stay on disk and in backups, since any of them can be rolled back to or replayed.

**Test.** `ManyDeploys.*`.
