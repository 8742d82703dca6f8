# A build with a profile and link-time optimization

**Problem.** A trial on 0.5.1 had shown about 4% from GCC's profile-guided and link-time optimization, together with `-march=x86-64-v3`.

## What was built

`scripts/build-tuned` builds the program with counters, runs the grid and the relay on five local boxes, and builds it again. Only the libraries on a message's way take part, and only the program `tandem` is taken from that build.
So modules' arithmetic is untouched, and no installed library holds one compiler's bytecode. `-march` was left out, since the program would then not start on older processors.

Nodes are killed, and GCC saves a profile only at an exit. In the counting build each node and lane therefore saves its own every 3 s.

## Measured

Five boxes of four nodes carried 400,000 messages a second over 40,000 processes of 1 KiB, three times in turn, on a 32-core machine that other work kept nearly full. The build had been trained on the same grid at a smaller size, so other loads may gain less.

| | Cores | Processor time for a message, µs |
|---|---|---|
| Plain | 3.33, 3.16, 2.92 | 8.28, 8.21, 7.46 |
| Tuned | 3.03, 2.90, 2.85 | 7.54, 7.21, 7.56 |

That is −9, −12 and +1%. The two optimizations were not measured apart, nor at full size.

## Why it is off

The gate tests the plain build, and this is another binary, which differs from one training run to the next. It also builds most of the program twice more, and needs etcd and free ports while it builds.
