# The live code keeps two protocols

## The problem

Each release had kept the rules of all earlier ones, so that their journals would replay. By 0.6.1 the runtime had 243 such branches in 65 files, after 99 in 0.5.1 and
165 in 0.6.0. Every event passed several, and each redesign of the event's path would have had to carry them all. No recorded log pinned protocol 10, which was the only one in use.

## The options

| Option | Verdict |
|---|---|
| Keep every rule | The branches grow by about 80 with each release |
| A frozen copy of each old runtime in the program | Reasoned. It is 24,000 lines for each release, and they share the module's interface and the host's frames with the live one |
| A converter for single folders | Reasoned. One disk cannot tell which of its last entries were committed |
| **Two protocols, and the released 0.6.1 for anything older** | Chosen. That program can already give every copy a new base |

## Rules go, and readers of state stay

A *rule* says what an entry of an old log yields. Once every copy has a base of protocol 10, nothing asks for one again. *State* outlives any number of bases, so its readers stay:
old backups, modules of interface 1, tickets that are bare numbers, sessions with no serial, the two letters of 0.4.0 that a process may still have to send, and the count of parks that 0.4.0 left in the digests.
Retired events and requests keep their tags as `Unused`. Retired places in a snapshot are written as zeros.

The runtime is 569 lines shorter, and lost every parameter that only carried the protocol. The schema lost its two editions.
The tail of a shard's tables was three nested structs, named for when they were added. Its fields are now the shard's own, and `tables_tail.cpp` alone knows their order.

## Never replay by the wrong rules

The runtime throws on a snapshot of an earlier protocol, and on a log whose first event after `Begin` is not `UseProtocol` with 10 or more. `old_rules.hpp` asks the same without any module, for a host that has yet to write.
The journal cannot tell for a copy that has a snapshot, since each new primary logs the protocol again.

- **The start of a log.** Under 0.6.1 a shard ran protocol 6 until its first `UseProtocol`. So its first entry noted no pause and had no transcript. `ShardState::has_begun` keeps both.
- **Wrong at first.** We took it that `Begin` and `UseProtocol` always share the first entry. They do in a real host, but the simulator also runs with entries of one event, and four stories then refused their own logs.
  Making the primary keep the two together mended those, but it shifted the simulator's timing, and on seed 836 an acknowledgement then waited 5.29 s, against a limit of 5 s. That wait was not looked into, and does not occur with the original timing.
  The runtime now lets a lone `Begin` pass, and the primary is unchanged.
- **One replay of protocol 10 differs.** A recovery can set a shard back past a split that a release before 0.6.0 made. 0.6.1 then sent the child a seed, which the child ignored since it was whole.
  The parent now only sheds those processes. A seed that reaches a child that is not yet born is refused, and so is a snapshot that holds one.

## How it was checked

The logs were recorded with the released 0.6.1 before anything was deleted. Its epilogue gained full disks, a step of the clock, a fork and a parting, so the two clusters hold every kind of event that protocol 10 logs but `Split`, which only an orphan does.
They replay with the same digests, sends, answers and snapshots. They have no slow handler and no TypeScript, so the runtime's own tests are the only check of those rules.

Several tests and two benchmarks made their entries by hand and never named a protocol. **They had been running protocol 6 all along**, and so measured a runtime without transcripts or trials.
Figures of `runtime_benchmark` from before this change cannot be compared with later ones.

Three open bugs concern erasures that an earlier protocol carried out. Their tests now start from bytes that the runtime of 0.6.1 saved under protocol 9 (`tests/runtime/old_state_test.cpp`).

## For the next release

Record the logs first. Then fold each test of a name in `protocol_11.hpp` to its constant, and let the compiler's warnings find the parameters that are left over.
`Calls::speaks` also says that there is a map, so a caller that may run before the first map must keep that half.
