# Founding etcd afresh

## The problem

Seats never restart, so a blackout, or three seats lost at once, ends etcd for good. A new one must be founded from
the maps on the hosts' disks. Two things must never happen: two etcds taking swaps, and a founding from a map older
than one that some box has acted on. Silence proves nothing, since a seat that is cut off looks like a dead one.

## Options (all reasoned)

| Option | Verdict |
|---|---|
| Found after a timeout, or once most boxes agree | The missing box may have the only copy of the newest map |
| Prove from the member lists that no quorum is left | Lists are stale just when it matters, halfway through a replacement |
| Have every box promise on disk | Correct until the disk is old or empty, which is the case that we must survive |
| Make it true, and see that twice | Chosen |

## How

The first box that serves in the newest map is the founder. Every such box must answer anyway, so no election is needed.

1. It polls every box. Any with a newer map sends it, and that map may name more boxes to poll.
2. If no seat has had a leader for a second, it asks for a promise with a higher number. A box that promises kills its
   seat, refuses invitations from earlier etcds, and stops taking their maps.
3. It waits for two whole rounds in which each box, with the same incarnation, has promised and has no seat. Between
   the rounds there was a moment with no seat anywhere, so the old etcd can never work again. No promise needs a disk.
4. It starts one seat and stores the newest map. The founding's number forms the high bits of the version, so no
   version is ever used twice.

Step 2's second is only a matter of speed. A needless founding costs under a second without failovers, never an answer.
A new cluster takes the same path and finds that no box has a map. A damaged map counts as one, and so prevents that.

`tandem recover` cannot go through etcd when there is none. The names go to the founder, which leaves those boxes out of
the poll and removes them in the founding map. A box that is still heard is refused.

With five boxes restarted together, the founding began after 0.13 s, hosts had a new map at 0.27 s, and the fifth seat
was invited at 0.44 s.

## What the tests found

The logic does no I/O. `tests/etcd` runs it against a model of etcd through 150 seeds of kills, cuts, loss and swapped
disks, and checks both dangers at each swap and founding. It passed first time, which proved little: of five guards that
we then removed in turn, the random faults missed at least three, because their races are microseconds wide. Each guard
now has a test that steps it by hand, and removing it fails that test.

**One soak of thirteen stopped for good.** All voters but one died while a fifth seat was a learner. A learner never
campaigns, so it named its dead leader for ever, and step 2 never came. We had called that step a matter of speed only,
and our model of etcd had learners forget. Once it did not, the random faults failed too. A follower's word now counts only
while its host hears a steward. Asking etcd whether the seat is a learner would be 2.5 s quicker, but mends this case alone.

## Who is waited for

At first every box was. So one that had died a week before, or had been added and never started, held up the founding for good.

A box that has never joined, or was drained, is no longer needed. A box that is down is harder, since it may have returned in a map that the
others lack. But a map is made only with a majority in touch, and at most two disks forget. So absent boxes that are down can be left out while they
and two more are short of a majority: none of five, one of six or seven, ten of 25. Each still has a second in which to answer.

Five boxes cannot do better. Let the map say that E is down. C and D die, E returns, and A, B and E run on. After a blackout A and B come back
with old disks and E is slow to boot. That looks exactly like the case in which E never returned. `tandem box remove` ends the doubt.

**Wrong guess: that the rule could be applied to any map.** In a new cluster's first map every box is down, and the existing test of a first
founding failed at once. An absent box may then hold the only real map, so nobody is left out of a map in which nobody serves.

A founder whose etcd fails to start, as on a full disk, asks the next in line to found in its place. An election among the boxes would have
been a second protocol, and the ballots already keep two founders apart.

## Limits

- A drained box that has since returned is missed if two others missed its return and the remaining disks are old. That is the case above, accepted
  because an operator was told that the box may be stopped.
- One serving box that stays away holds up a founding until an operator names it. A cluster that was running keeps running
  meanwhile, but cannot fail over.
- If the operator names boxes that are only cut off, and they hold a quorum, there are two clusters until they meet:
  see [naming-boxes-as-gone.md](naming-boxes-as-gone.md).
- Founders that all come back empty must learn from elsewhere that the cluster is not new: see
  [lost-disks.md](lost-disks.md).
- A box that promised a founder which then died ignores the old etcd's maps until that founder returns or is named.
