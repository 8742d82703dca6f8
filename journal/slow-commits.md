# Slow commits must cost their own time, and no throughput

## The problem

On 24 machines, primaries had lines of 1 to 1.5 s in a storm, beside one or two idle cores. One on a robbed box used 0.02 to 0.1 cores while its line was a second long. In both traces the inputs and the messages stood still exactly while commits took 200 to 1,300 ms.
Nothing in the design should tie the two together, since a primary runs its entries before they are committed. Two things did.

- **Doubt.** After any stall of 30 ms, a primary [ran only committed entries](deposed-primaries.md) until a new one was committed. On rough machines the next stall came sooner than that. The allowance and the window of letters, which are sized for a round trip to the node, then had to span a commit.
- **The gateway's [window of bytes](full-links.md).** It is what a shard has taken in 100 ms and two round trips. If answers take longer than that for any reason, it shrinks with every round, down to 64 KiB.

## Options

| Option | Verdict |
|---|---|
| A larger allowance while the lead is in doubt | Reasoned. The node would still stand idle, and then meet all of it at once |
| **The doubt after a stall lapses in two beats** | Chosen. A successor tells the old primary at once, and that word is in the links when it wakes. A wrong guess costs a mend. A refusal still needs a commit |
| A window that follows the usual wait, and not the quickest | Reasoned. On full links it would grow with the queue that it causes |
| Credit returns on logging unless a link has lately had no room | Tried. Any burst after a stall fills a link for one turn, so it was mostly off |
| The same unless entries wait unsent for two sweeps | Tried. Small entries are sent however full a link is. In a burst of 80 MB on real links of 300 Mbit/s, boxes sent 436 to 723 MB and a light client waited 2.1 to 3.5 s, against 415 to 450 MB and 0.9 to 2.4 s with no early credit |
| **The same unless a late commit meets full links, which is remembered for 125 ms to 1 s** | Chosen. In that burst they sent 415 to 542 MB, and the client waited 0.7 to 1.5 s. All those are three runs, under a load average of 60 to 135. It needs no new frame, since a repair's held acknowledgements work so already |
| An allowance that grows eightfold in a round while inputs wait | Tried, and taken out. It gained nothing beside the other two. Short entries seem to cost nothing on a coarse clock, so it overshot, and a storm on boxes that lack cores took 1.44 to 1.62 s in five seeds of six, where the bound is 1.4 |

## Measured

This is `LateStorm` in the simulator, with one seed. One shard gets 40,000 inputs a second for 1.5 s through five gateways, which needs a tenth of its node. A stall stops every box. The figures are the longest wait, in ms. They are of the earlier rule for full links, and the chosen one gave 413 and 931 in the two middle rows.

| A commit takes; stalls | A few inputs, before; after | The storm, before | Doubt lapses | Early credit | Both |
|---|---|---|---|---|---|
| 80 ms; 50 in 150 ms | 324; 281 | 663 | 551 | 623 | 519 |
| 200 ms; none | 408; 409 | 1,498 | 1,498 | 414 | **414** |
| 200 ms; 50 in 150 ms | 950; 650 | 2,666 | 2,604 | 1,467 | **942** |
| 200 ms; 100 in 200 ms | 672; 790 | 4,610 | 2,795 | 3,100 | **1,700** |

**Wrong guess:** that the allowance was too small. It was only full of entries that the node had not been given.

**A mistake on the way:** one deadline served both kinds of doubt, and took the later of two. So after a single refusal, each stall renewed a doubt that never lapsed.
