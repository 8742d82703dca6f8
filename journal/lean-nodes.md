# What a node needs for one event, and what it takes

## Problem

At full size 2.5 million events a second run on four copies each, and the nodes took 6.7 of the cluster's 15.3 cores: about 670 ns
for each execution. At 5 million messages a second they decide whether the load fits on 32 cores. The profile was flat.
[event-path.md](event-path.md) tuned the node for many small shards. Now a node has one shard of 1,200 processes, an entry has about
90 events, a primary wakes every 9 ms and a backup replays 200 ms at a time.

## How it was measured

`runtime_benchmark --benchmark_filter=grid` runs that shape in one program, with the real grid module and 1,000 nodes but no hosts,
pipes, compression or snapshots, and with short histories. The machine was a busy 32-core AMD EPYC virtual machine without counters, on which one
binary varied by half from run to run. Pinning the rivals to the same core at the same time (`taskset`) made their differences
repeat to about 2%, so each row below is three such trials. Rows do not compare with each other.

## Roofline

Instructions for one execution are callgrind's, on the benchmark's smaller case with its set-up, and are grouped by function, so
inlined work counts with its caller. The least instructions and the cold lines are reasoned.

| Stage | Cold lines | Least | Before | After |
|---|---|---|---|---|
| Read the event and its letter | Under 1, in sequence | 50 | 268 | 236 |
| Find the process | 3 | 35 | 83 | 84 |
| Prefetch | | 30 | 77 | 175 |
| Dispatch, guards and accounts | Under 1 | 60 | 333 | 332 |
| The module: decode, handle, encode | 3 for a meter, up to 19 for a feeder | 250 | 388 | 389 |
| Check and keep the send | Under 1, in sequence | 50 | 222 | 190 |
| Hash names and digests | | 50 | 98 | 87 |
| Address, sort and pack; only a primary must | | 20 | 159 | 46 |
| Copies, timers, allocation and the rest | | 50 | 208 | 172 |
| All | | 600 | 1,840 | 1,710 |

With every miss hidden, 600 instructions would take about 60 ns. A backup took 228 to 282 ns and now takes 165 to 216; a primary
took 364 to 443 and now takes 340 to 418. The gain came from waits and mispredictions, and hardly from instructions.

## Each change by itself

| Change | Primary, ns | Backup, ns | Verdict |
|---|---|---|---|
| Keep letters loose, pack on demand, and sort by counting | −22 | −33 | Kept |
| Prefetch as a pipeline, in place of 32 events at a time | +3 | −20 | Kept |
| Keep a letter and a handler's outcome out of memory | −10 | −5 | Kept |
| Fill a small index to three eighths, not three quarters | −2 | −7 | Kept: up to 16 KiB a copy |
| Prefetch a state's short vectors for every event | −21 | +11 | Dropped |
| The same, once for each process and wake-up | −39 | −6 | Kept |
| A lone backup replays without queueing | −1 | −10 | Kept |
| Modules use the system's `memcpy`, and not musl's | 0 | 0 | Kept: musl's had about 1.5% of the samples of the real nodes |
| `-fno-tree-vectorize` for the runtime | +1 | −1 | Dropped |
| That with `-O3` | −4 | −8 | Dropped: 2% does not pay for a second set of flags |
| Inline the SDK's encoding | −2 | 0 | Dropped |

Link-time optimisation was not measured, because the linker crashed on it.

In a real cluster on a quiet machine (`tandem bench --full --seconds 6`, the two sides in turn), the nodes took 6.84, 6.73 and 6.64 cores before
and 5.94, 5.86 and 5.67 after.

**Loose letters.** The first design had a backup look ahead for a `Confirmed` event, and skip the sends that it covers. By the
intervals, that reaches under 60% of them. It needs another pass over the events, and it loses a send if an entry borrows send
numbers. Keeping the letters as written needs no knowledge of the future: a backup drops whole entries, and packs only when it is promoted,
saves a snapshot, takes part in a cut or hears that a receiver lags. Snapshots have the same bytes as before.

**The price.** Entries of two events on nodes of twelve shards (`events/1000`) cost 16% more than before. They cost 26 to 47% more
while the pipeline was the only prefetching, so a node with several shards still fetches for its short entries together.

## Wrong guesses

- Packing looked like work that only foresight could save. Putting it off saves more, and is exact.
- Prefetching what a state points to had been tried and dropped. It pays on a cold primary and costs on a warm backup, and the two cancel.
- Several of the hottest instructions were taken for cache misses. They were wide loads of a struct that had just been stored field by field.

## What is left

A real execution takes about 590 ns, which is well over twice the benchmark's mean. In the real nodes' samples the runtime has about 55%,
the module 11%, `memmove` 8%, the kernel's switch between tasks 7% and LZ4 5%. The same functions are dearer there, presumably because each wake-up of a separate
program finds cold branch predictors and page tables. So the next things to try are one address layout for a lane's nodes
([event-path.md](event-path.md) measured 8%), and fewer bytes for each logged message, which was not attempted.
