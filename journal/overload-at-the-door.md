# Turning inputs away at the gateway

## Problem

Past capacity, throughput fell. The load was `tandem bench --no-pin --state-bytes 1024 --consoles 50`, with five boxes and the
generator on four cores of a machine whose load average was about 45, so single figures are rough. At 0.8 million messages a second
0.4.0 kept up. At 2 million it carried 0.62 million, and at 4 million 0.47.

## What was tried

| Step | Result |
|---|---|
| Refuse new inputs for a shard whose primary is saying Busy, once its oldest has waited 0.5 s, and refuse those behind a refused one too, since they would be logged only to meet a gap | 1.4 million at 2 million offered, in one run. At 4 million it still fell far behind |
| Count the gateways' answers at 4 million | 78 million inputs sent for 2 million saved: 43 million Busy, 5 million gaps. Retries were paced by the clock, which doubles every 20 ms while a round trip takes hundreds |
| A window for each shard, halved by a Busy primary once a round trip, and widened by each answer | 17 million sent |
| The window also bounds the resend to a new primary | 12 and 11 million sent; the longest wait went from 57 s to 22 s |

The window is wide open until a primary says Busy, so it adds nothing to a failover. Busy for one pressed process does not narrow
it, or that process would hold up its neighbours.

The first form of the door shut on a single stray Busy beside one lost input. The test of a lossy link caught that, and it now
also needs 256 inputs waiting.

## What is not solved

From the second row on, commits took any three of four, and the runs are not comparable with the first. At 2.5 million offered
they carried only 0.23 to 0.34 million, against 0.19 with the window switched off. Gateways then resent to a shard 4,000 to 5,500
times in 20 s, and under 250 of those were timeouts: primaries changed, or links broke, because the boxes were short of processor
time. The generator's window is also unbounded, and it offered each input about six times.
