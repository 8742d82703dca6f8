# The cost of an event is cache misses, and then pages

## Problem

At full load 1,000 nodes run 7.5 million events a second on a few cores. Each wakes for 10 to 15 events, after others have
emptied the caches. The first version allocated nothing and took 0.25 µs an event when warm, but 1.4 µs in the full cluster,
where looking up the process alone was 17% of the nodes' time.

## Built in from the start (reasoned)

- A process's first timer lies in its own record, and the shard's queue holds a lower bound that is put right only when it
  comes due. A watchdog's cancel and reset touch no tree and leave no garbage.
- The highest number taken from each shard is appended to a short list and folded into its table in batches.
- The outbox holds the very frames that go to the host, and an output the very bytes that go to a reader.

## Tried

`runtime_benchmark` on a 32-core AMD EPYC virtual machine with a load average of 20 to 50. One binary varied by a quarter
from run to run, so the later rows ran side by side, twice.

| Change | Case | Before | After |
|---|---|---|---|
| Prefetch 32 events together, a link of the chain at a time, with an index that can be probed in steps | 12,000 shards, 2 events an entry | 2.15 µs an event | 1.39 |
| The same | 32 events an entry | 0.73 | 0.45 |
| A shard's small tables in one page, and its digests in one stream | 1,000 nodes, 16 events a wake-up | 25.1, 24.0 µs a wake-up | 24.9, 22.0 |
| Huge pages, on top of that (`glibc.malloc.hugetlb=1`, `MALLOC_TOP_PAD_` of 64 MiB) | The same | 24.9, 22.0 | 16.1, 18.4 |
| Inlined XXH3 and `-fno-semantic-interposition` | The same | 25.1, 24.0 | 22.2, 23.5 |
| Those with `-O3` and link-time optimisation | The same | 25.1, 24.0 | 20.7, 26.2 |

## Wrong guesses

- Going from seven pages an entry to three was expected to halve the cold cost. It gave 0 to 8%, which is within the noise.
- Prefetching was expected to bring a cold event near a warm one. It stayed at four times that, with the stalls now on
  the prefetches themselves. Huge pages helping suggests that page walks, which a virtual machine makes twice, set the pace.
- The runtime was taken for the main cost of a node. With 200 real nodes at 10 events a wake-up, a wake-up cost 26 to 39 µs,
  spread flat over the kernel, the runtime and the handlers. Fewer wake-ups are worth more than any of the rows above.

## Second round: instructions, and prefetches that were not there

On a family 26 processor without counters, so instructions are callgrind's, for `runtime_benchmark`'s grouped case. Cluster
figures are single runs of 3 or 4 s, the two sides of a row back to back. Rows do not compare: one binary cost 428 and 635 ns
a message eight minutes apart. "Full" is `--full --state-bytes 1024`; the other two are the relay on five boxes.

| Design | Load | Nodes before | After | Verdict |
|---|---|---|---|---|
| Fewer instructions, 1,770 to 1,260 an event (`50b15af`) | Grouped | 659 ns a message | 476 | Kept |
| The same | Full | 5.34 cores | 5.25 | Nothing: a cold event waits, whatever it executes |
| Branchless sort of an entry's letters, and prefetching through entries from 1 KiB, not 4 | Relay | 823 ns | 695 | Kept |
| The prefetches that GCC had dropped (`085021d`) | Full | 4.62 cores | 4.21 | Kept |
| The same | Grouped | 428 ns | 371 | |
| Also prefetch each word of a state that looks like a pointer (`9fb7652`) | Full; grouped | 4.21 cores; 371 ns | 4.27; 359 | Dropped |
| One address layout for all nodes (`setarch -R`, no commit) | Full, two pairs | 5.41, 5.00 cores | 4.16, 4.64 | Not taken; see below |

The instructions went by measuring a frame and then writing it without checks, taking long varints as one word, comparing
and copying names inline, reading a lone local message once where it lies, and a trail of digests with fixed items that
point to names. What is left is spread thin: 250 for dispatch and accounts, 200 for hashes and the receiver's name, 390
for frames and fields.

**Half of the prefetcher had never run.** GCC 12 finds that a function which only prefetches has no effect, and removes the
calls. The binary had two prefetch instructions where the source asks for ten. It came out when adding one more changed
nothing at all. An empty `asm volatile` keeps them; `objdump -d` of `Prefetcher::run` is the only check. So the first
round's guess that page walks set the pace rested partly on prefetches that did not exist.

**Address layout.** Each node has its code at random addresses, so presumably none inherits the branch predictions of the
node before it. Against the hosts' cost in the same runs, one layout saves the nodes 8%, or 0.45 core. Switching
randomisation off would weaken a program that parses clients' bytes, and would hide an address used as a value from the
digests. Forking a lane's nodes from one parent would keep both, and share 0.8 MB of relocated libraries for each node.
It is the next thing to try.

**The hot process is not dearer.** At 800,000 messages a second that shape took 9.7 cores and the grid 9.5, back to back. Set
against the grid at 2 million it costs twice as much a message, but that is the beat's fixed cost spread over fewer of them.

**Less work on backups** (reasoned). They already build no answers. They must keep the sends, to take over, and hash them,
to find a difference, and that is nearly all that is left.

## Third round

The profile is flat: in `runtime_benchmark` no function has over 6% of the cold case's time or of the grouped case's
instructions. One of the largest was folding the numbers taken into their table, every 44 messages, with a miss for nearly each.
The list now holds three notes for each sender, up to 512, so each line of the table is loaded once for several. In three pairs
side by side, of 700,000 wake-ups of 1,000 nodes, a wake-up took 17.9, 20.5 and 19.6 µs before and 17.3, 19.2 and 18.3 after.
It costs a copy up to 8 KiB, and was not measured on a cluster.

## Memory and snapshots

[idle-processes.md](idle-processes.md) has the later work on memory.

An idle process cost 209 bytes beyond its state with 16-byte slots in the index, and 195 with the address and a tag in eight.
A snapshot of 75 processes of 16 KiB took 131 µs, and one of 2,500 of 100 bytes 83 µs, both warm: states are written
straight into the outgoing frame.
