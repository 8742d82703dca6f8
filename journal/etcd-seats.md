# A seat never restarts

## The problem

Raft assumes that a voter remembers what it promised. Tandem promises to survive a box that returns with an old or empty
disk. We assumed at first that etcd would notice one. Trials before the design showed that it does not: after a change
of leader an old disk rejoins as a voter without a word, and when all five seats restarted, an old disk and two laggards
rolled back an acknowledged write in two starts of four.

## Options

| Option | Verdict |
|---|---|
| Restart seats from their disks | Loses writes, as above |
| Compare the seats' logs first, and rig the election for the longest | Kept the write in six of six trials, but reads etcd's log lines and leaves four seats to rejoin anyway |
| `--force-new-cluster` | 14 of 15 disks came back without the last acknowledged write |
| Treat every start as a new member | Chosen. One path serves a restart, a new box and any kind of disk |

## How

The host beside etcd's leader is the *steward*. That needs no election of ours, and a steward without a quorum can
change nothing. Four times a second it announces the roster, and the answers say which seats are alive. It then takes
one step: remove a dead seat, promote a learner, invite a box, or retire the seat of a box that is draining.

- The roster is also the invitation. It names the incarnation that may start a learner, so no member starts twice.
- Dead seats go first. With a frozen one still listed, a new learner hung for 22 s and for over 40 s.
- etcd's own check on membership changes is off, because it forbids a second replacement for five seconds. The steward
  instead removes a voter only while most of the others are answering it.
- Its patience is counted in rounds, not in time, so a steward that was frozen blames nobody when it wakes.
- A new etcd starts as one seat and grows by the same steps, 80 ms each. Five started together take 4.2 s.

From freezing the leader's box to a healthy status, with five live voters, took 0.8 to 1.2 s, on 10 to 400 boxes.

## What went wrong

- **Only an old cluster showed this one.** Once etcd has trimmed its log, after 5,000 swaps, a learner catches up from
  a snapshot. It then times out once while announcing itself, and is mute to clients for 5.2 s. The steward waited for
  a learner to answer before promoting it, so a replacement took 5.6 s. It now just tries the promotion, which etcd
  refuses until the learner has caught up. The same restart then had five voters again in 0.3 s.
- A restarted box was invited on the strength of an answer from before its restart, and then rested for two seconds
  as a failed learner. The answer must now carry the incarnation that the map has.
- Status counted a listed seat as a live one, so it could say "healthy" with a dead seat. Each box now reports the
  member that it runs.
- The first version took the seat from any box that the map marked down. Among five boxes there is no other to take
  it, so that only made the quorum weaker. A seat that works now stays until it has a successor.
- **Replacing a seat as soon as it hung turned a stall into a loss.** One test run in eight, under ASan on a stalling
  machine, got no answer for 60 s. Its log shows the steward removing the seats of two boxes that were up, which left
  three voters. The test then killed two of those. With no quorum there is no failover, and a founding needs the dead boxes.
  Stopping two seats with SIGSTOP until the first is removed, and then killing two other boxes, gave the same 60 s.
  A hung seat on a host that answers now gets ten seconds, where it had about two, and that test passes. A seat that
  ended still goes at once. The price is that a seat which never wakes is replaced later.
  Why those two seats stalled is not known; the shared disk is the likely cause. Founding without the dead boxes was
  rejected, since two silent voters of three may be a working etcd beyond a cut.
- **Seats only for boxes that are up left too few.** A box that has failed often waits up to 30 s to be readmitted, and had no
  seat meanwhile. Two more deaths then took two of three or four voters, and nothing failed over until one returned: 8.3 to
  8.9 s in six soaks. A box that is down but answers now gets a seat if no other is free. It may still be ill, so it has 2 s
  to catch up, not 10. Status waits for that seat, except after a stuck disk, which may prevent it.
- A seat that was killed as it started was reported a second late, to slow a loop of failed starts, and its box then rested for
  two more. Status said "healthy" in that second. It is now reported at once, and only repeated failures bring a rest.
- etcd names a member by its address and the second, and refuses a name that it has removed. So a box's second seat within one
  second waits for the next. That is left as it is.

## A silent seat is kept

An hour's soak [stopped for 8 s](real-faults.md#two-deaths-just-after-a-lossy-link). The steward had lost half of its packets to one box, and so
removed that box's seat, just after the link had healed and the status had said "healthy". Two other boxes then died, which left two voters of four.
**We had thought that removing a silent seat is always a gain.** It is none: four working voters bear one more loss whether or not a fifth is
listed, and a listed one votes the moment that it is back.

| Option | Verdict |
|---|---|
| Have the status wait until the seats have been steady for a while | Reasoned. It hides the hole from the test, and not from two real deaths |
| Wait 10 s for a box that the map has up | Part of the cure. Alone, it would still take the seat of a box that is out for a cut link (reasoned) |
| Never remove a silent seat unless another box can take it | Reasoned. With two of five dead, a third death would end the quorum until all had returned |
| Found a new etcd from the two voters that are left | Reasoned. They would have to prove that the silent two had not become a quorum, and nothing else rests on such a proof |
| **Remove it only if that makes the quorum smaller, or makes way for another step** | Chosen, with the 10 s |

The scenario `steward_links` kills two boxes as soon as a lossy or cut link of the steward's has healed. Seeds 1 to 3 waited 8.9 to 9.5 s at
`a681704`, and 2.6 to 2.8 s at `d5c6063`. A second reader ran both against the model of `tests/etcd` for 350 seeds, and the new code never had
fewer live voters. The status also waits now for the seat of a box that is out for a cut link.

Two silent seats still go, so a box that returns from such a pair is without one for some tenths of a second. And while the steward cannot hear
a box that is up, it invites no learner for up to 10 s.
