# Measuring 0.6.0 on one machine

## Problem

The performance page cited twelve commits, and its comparison with 0.5.1 came from a noisy host. [It](figures-of-0.6.0.md) then gave 5022177, and `bench/survey.py` names its rows, so that the page and a later run cannot differ in their flags.

## Choices

| Question | Options | Choice |
|---|---|---|
| A new virtual machine's first touch of memory took 3.1 to 3.8 s for each GiB | Let the first run pay. Or touch 112 GiB first, which takes 14 to 21 s on 28 threads | Touch it. The same unread cut cost a wait of 8.2 s as a machine's first run, and 0.34 s as its second |
| Runs in which other tenants took cores | Drop them, or give them | Give and mark them. Half of the first six runs of `kill` were such, so six more followed, and all twelve are listed |
| Twenty kills, with 15 minutes for a run and 79 GB of disk | Less rate, or less state | Half the state, since the disk's size follows the state. That left only 20 s between kills, and is too short to show memory or disk level |

## Runs shortly before

Each is one run on a calm host, and passed its audit.

| Row | Commit | Measured | At 5022177 |
|---|---|---|---|
| `node`, `pause`, `disk` | 8e7a26b | 137, 139, 124 ms | 238, 128, 132 |
| `cut`, `one-way`, `loss` | 8e7a26b | 180, 209, 246 ms | 262, 196, and 441 with nine cores stolen |
| `past-capacity` | Between the two | 4.3 million a second; the operator waited 8.2 s, and the slowest sync took 1.8 s | 2.6 million; 26 s; 4.7 s |
| The same flood, with a second small benchmark as the operator | 8e7a26b | 3.1 million; 22 s; 2.4 s | |
| `40-million` | a859c97 | 4.6 s, a p99 of 96 ms, and a timer 0.9 s late | 3.9 s, 233 ms, 0.9 s |
| `large-state`: p50; p99 | 8e7a26b; a859c97 | 64; 102 and 63; 106 ms. Just before the second, 0.5.1 had 37; 65 | 58; 104 |
| `relay`, Ra and Restate, for each core-second | a859c97 | 503,000, 187,000 and 328 | |

One more run of `40-million` stopped on a full disk, probably because a run before it had been killed and had left its files.

## What got worse, and wrong guesses

- **No short run has a box return,** so nobody had seen that one now costs 0.5 to 3.6 s on a shared disk, against 0.12 s. It showed only in the twenty kills, after the code was frozen. Run three kills beside the last release early.
- **Large states wait about 25 ms longer,** and readers of small records carry a fifth less. Neither was traced.
- **The grid's p99 is longer:** 68, 74 and 127 ms on calm hosts, against 57, 59 and 63. The five members write more to the one disk, whose slowest sync was 8 to 21 ms against 4 to 7. That may be the cause.
- **Services made 21,100 and 22,500 calls a second,** where one run at a129a7a had 30,400. That was another machine, and the two did not run in turn.
- We guessed that the stolen cores were all the first touch of memory. With the memory touched, up to 14 were still stolen in some runs.
