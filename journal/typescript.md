# Processes in TypeScript

## The problem

Processes could be written only in C++. A workflow that takes 12 lines with Restate or Temporal took about 50 here, as a state machine of asks and
purposes. The aims were 10 µs for a small event, 15 s for a user's build, and 50 times Restate's 178 to 405 messages for each core-second on the relay load.

A prototype had already shown the way: QuickJS as WebAssembly, linked into the module and rewound before each event. Copies rest and load at different moments, so
any heap that outlasted an event would differ between them. With rewinding, an event is a function of the module, the fields and the message, and no part of the language needs a ban.
The prototype's figures below are its own, from another day on the same kind of machine. All others were taken with a load average of 75 to 95 on 32 cores.

| | The prototype | Now |
|---|---|---|
| A meter with a 16 KiB ring, a timer and a message of six fields | 18 to 24 µs, or 8 to 13 with kept memory | 11 to 12 µs |
| The same without the ring | | 6 to 8 µs |
| Two fields and a small message; an empty handler | | 2.8 to 3.7 µs; 1.0 to 1.4 µs |
| One entry of a `Store` of 100,000 | 20 to 30 µs | 7 to 12 µs |
| A `Map` of 100; of 1,000 | 310 µs; 2.2 ms | 48 to 68 µs; 0.4 to 0.6 ms |
| Resuming after 1, 10, 100 and 1,000 awaits | 0.1, 0.25, 2 and 13 ms | 0.04 to 0.09, 0.11 to 0.23, 0.8 to 1.7 and 10 to 17 ms |
| Adding 4,096 numbers | 260 to 490 µs | 340 to 560 µs |
| A user's build | 15 s | 1.6 to 1.7 s |
| The engine's build | 45 s in one file | 20 s for the WebAssembly, then 63 s of processor time in eight parts |

These came from one rewrite, so the gain of each choice below was not measured alone. The events were timed through `abi.hpp`, with a node whose calls do nothing.

## Choices

**Where the engine comes from.** The prototype used a stranger's build from npm, which could not pass U+0000. conda-forge has only a native library. Debian 13 has the source,
and a Debian 12 machine's own mirror serves that file, so it is pinned by checksum and compiled with Debian's Clang and wasi-libc. It is 2025-04-26, not the newest QuickJS.

**Our own translator, not wasm2c.** wasm2c's output has mutable globals and needs signals, and its text differs between Debian 12 and 13, so the prototype's fourteen regular expressions would
have had to follow it. The part of WebAssembly that Clang writes takes 500 lines of Python to translate, with the fuel, the depth and the marks for rewinding written in directly. A test compares every byte after a rewind.

**A plan that is interpreted, not C++ that is generated.** The prototype wrote a struct for each interface and ran g++ on it. That took 15 s, and would have tripped on field names that are C++ keywords and on recursive unions.
Now the compiler writes a table of shapes, the module's runtime is built once, and a user's build only links. A state is held as its encoded bytes, so saving it is a copy.
C++ types join by merging the two descriptions when the module loads.

**Memory from the node.** A module may have no mutable global, so the prototype copied the whole image for each event. `abi::Calls::scratch` lends one block for each thread. It adds no branch to any C++ event.
The engine's own malloc takes new blocks from the end, so that an event dirties few cards. Rewinding is 13% to 23% of an event, and the rest is spread thinly over the interpreter.

**The journal is JSON, and a deploy rehearses it.** A typed journal would have let the node convert it by name. But a hook is chosen by the exact shape of the old state, and no author could have written down the shape of
an old module's journals. So `flows` has one fixed type, and the new module replays each journal with no effects when it vets a state. That also catches what no comparison of types could: code that now makes other calls.
The remark `always vetted` exists because the node skipped vetting whenever a state loaded back to the same bytes.

**A handler lasts until all its calls have ended.** The prototype dropped it once it returned. A helper that was not awaited then vanished in silence. The price is that the loser of a race holds its journal until its timeout.

**String unions are strings.** As enums they would be numbers in JSON, which no TypeScript user expects. Vetting refuses other strings from clients, and a deploy that removes one that is held.

**Module variables.** An assignment is a build error. What the variables hold is frozen. Typed arrays and captured variables cannot be, so their bytes are compared with the image after each event if their cards are dirty.
Comparing all memory was no option, since reference counts change everywhere, and packages fill caches of their own. That left losses, and [a walk of the heap](typescript-forgetting.md) has replaced it.

## What went wrong

- The first guard of captured variables blamed nearly every event. It was set while the bundle's function was still running, and until that returns its variables lie on the stack.
- A profile showed `__stdio_exit` at 5% of an event. With no entry point, the linker wraps every export in the C library's constructors and destructors. The gain from removing that was lost in the noise.
- Fuel counted only the engine's work. A loop of calls that the host refused ran for 2.1 s, beyond the node's own limit, and 50 million units took 0.75 s in a loop of `Store.set`. Calls now burn fuel, and an event has 30 million.
- A deploy under load took 10.7 s, and the whole cluster took almost no input meanwhile. One busy process had 330 waiting handlers, and between a check and its switch a state is tried after each event,
  up to 16 MiB a second. Rehearsing is about a hundred times slower for each byte than converting. Such a state now counts 128 times in that budget and in a deploy's slices. The same deploy, with 400 and 460 handlers in that process,
  then took 1.4 and 1.1 s, and inputs fell to a third for one second. Remembering which journals had passed would have been exact, but a module's vetting has no memory that lasts. No test guards this, since the simulator does not charge for a handler's time.

## On a real cluster

Five boxes ran 5,814 workflows, most of them in a few processes. Each asked, slept, and asked again. Meanwhile two boxes were killed, one was paused, the shards split from 10 to 40, a stranding deploy was refused,
another deploy passed, a backup was taken and every box was killed. Every workflow ended once, and the totals were exact. The backup held 633 waiting handlers, and all of them ended on a new cluster of three boxes.

## The relay load

Three boxes, 30,000 processes, 60,000 messages a second offered. Cores are the boxes' own clocks over 5 s.

| Module | Cores | Messages a second | p50, ms | Longest wait, s |
|---|---|---|---|---|
| TypeScript | 1.84, 1.87, 2.15, 1.77 | 54,100, 58,700, 54,000, 60,000 | 492, 606, 885, 51 | 5.8, 5.7, 9.0, 1.5 |
| C++ | 0.99, 1.33 | 60,000 | 17 | 0.14, 0.20 |

That is 25,000 to 34,000 for each core-second, or 60 to 190 times Restate's figures, which are from another machine and 300,000 processes. **Three of the four runs broke the benchmark's limit of 5 s.**
In the fourth, each node had waited for a core 2.5 to 3 times as long as it had run, so the busy machine is the likely cause. It has not been run on an idle one.

## The aims, measured again

The load average was 50 to 110. Each version ran three times or more, in turn. `tandem-event-costs` timed the events.

| | Aim | Before the walk of the heap | With it |
|---|---|---|---|
| Two fields and a small message | 10 µs | 2.6 to 3.1 µs | 2.6 to 3.3 µs |
| With a timer and six fields; with the ring too | | 4.3 to 5.4 µs; 8.4 to 10.0 µs | 4.6 to 6.5 µs; 7.6 to 10.4 µs |
| A user's build, from the package | 15 s | | 1.3 to 1.8 s, and 3.3 to 3.6 s with six npm packages |
| Cores for the relay load above | 2.96, for 50 times Restate's better figure | 1.97, 2.20, 2.19 | 2.21, 2.17, 2.00 |
| Its longest wait | 5 s | 2.0, 1.1, 1.1 s | 0.8, 1.3, 1.5 s |

So the walk costs up to 1 µs an event, and the relay load runs at 27,000 to 29,000 messages for each core-second, which is 67 to 72 times Restate's 405. The last run carried 58,500 a second, and the others all 60,000.

The worst gap was the smallest *async* handler, at nine times the aim. It is still five times.

| Change | That handler, µs |
|---|---|
| None | 89 to 99 |
| Its context is made once, in the image. Each event had made over a dozen closures for it | 60 to 69 |
| Packing a value copies the object, and makes no list of its entries. An empty list of enumerators is skipped | 54 to 55 |
| Not kept: each translated function holds the memory's size in a local variable | 50 to 58, which is noise |

What is left is spread over the interpreter. The next step would be to keep the journal in C++.

From the unpacked package, the new project then ran on five boxes with `--memory 1`, so that every event loads its process. Through two deaths, a split to 50 shards and a deploy,
all 345 waiting surveys ended once, the totals were exact, and no input waited longer than 0.32 s. The manual's page now also restores a backup that holds a waiting handler.

## Open

- A turn of a loop costs about 0.1 µs, perhaps twice native QuickJS. The checks of bounds could go if the memory were always 32 MiB with a mask, but a node zeroes what a module allocates, which would slow each rehearsal.
- A handler cannot await a client's message, and a long journal is never shortened.
