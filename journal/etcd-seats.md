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
  ended, or whose host is silent, still goes at once. The price is that a seat which never wakes is replaced later.
  Why those two seats stalled is not known; the shared disk is the likely cause. Founding without the dead boxes was
  rejected, since two silent voters of three may be a working etcd beyond a cut.
- **Seats only for boxes that are up left too few.** A box that has failed often waits up to 30 s to be readmitted, and had no
  seat meanwhile. Two more deaths then took two of three or four voters, and nothing failed over until one returned: 8.3 to
  8.9 s in six soaks. A box that is down but answers now gets a seat if no other is free. It may still be ill, so it has 2 s
  to catch up, not 10. Status waits for that seat, except after a stuck disk or a cut link, which may prevent it.
- A seat that was killed as it started was reported a second late, to slow a loop of failed starts, and its box then rested for
  two more. Status said "healthy" in that second. It is now reported at once, and only repeated failures bring a rest.
- etcd names a member by its address and the second, and refuses a name that it has removed. So a box's second seat within one
  second waits for the next. That is left as it is.
