# Thin channels

## Problem

At full size an entry sends about 70 letters to 55 shards, so nearly every message is a parcel of its own. For each, the sender made a channel in a hash table, took a buffer, encoded the parcel into it and decoded it again,
and erased the channel a beat later. With the receiver's table that was about 1.1 cores, or 750 ns for a parcel.

## Options

| Option | Verdict |
|---|---|
| Confirm every 50 ms | Reasoned. A pair of shards has only 1.2 parcels in that time, so it saves under half of the confirmations, and a split's child would wait longer |
| One confirmation for all parcels between two lanes | Reasoned. It removes the frames, but a parcel that is deferred or dropped then needs a second protocol |
| Half as many shards | Measured, in turn: 14.6, 13.8 and 13.9 cores against 15.1, 14.9 and 14.0. Shards of 40 MB are too near the size at which they split, so the default stays |
| **One queue for all that is in flight, and two numbers for each receiver** | Chosen. No frame changes |

Anything unusual moves *all* that is unconfirmed from the queue into the old channels: a probe, a new primary, a recall, or a queue of half a window. That is one rule, it costs each parcel one copy at most,
and a receiver returns to the queue when its channel has drained. The runtime's outbox has the same two tiers.

## Only the late receiver

That one rule failed on 24 machines. One late receiver or one new primary gave *every* receiver a channel, and with a parcel in most beats and a confirmation three beats later, no channel ever drained.
So the slow way took nearly all parcels, and 6% of a calm lane. Now only the receiver concerned gets a channel, and it is overdue when it has confirmed nothing new for 200 ms, not when its oldest send is that old. A channel that has caught up puts its sends back into the queue.
In the next profile on 24 machines the slow way's own functions were gone, and `Channels::on` had fallen from 3.7% of a lane to 1.8% of a cheaper one.

That profile also showed a mistake. Finding one receiver's sends scanned the whole queue, once for each of 64 new primaries, which took 3.3% of a lane just after the site's loss. Each send now points to the one before it for the same receiver.

## Gain of the queue

In profiles of a lane, the channels' own functions and `Primary::take` fell from 10% of its time to under 3%. The second profile was of seven boxes and the first of 25, so that is only a direction.
**The hosts' total did not move measurably:** 9.4 to 10.5 cores before and 8.9 to 9.7 after, in runs that also had the extra wake-up for drafts. The gain by itself was not timed.
