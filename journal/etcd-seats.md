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

This is the design as of 0.4.0. Seats are now [kept until a successor votes](etcd-over-the-links.md).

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

## A silent seat is kept, but only briefly

An hour's soak [stopped for 8 s](real-faults.md#two-deaths-just-after-a-lossy-link). The steward had lost half of its packets to one box, and so
removed that box's seat, just after the link had healed and the status had said "healthy". Two other boxes then died, which left two voters of four.

Two scenarios kill two boxes as soon as the status is healthy again. `steward_links` does so after a lossy or cut link of the steward's, and
`healed_cuts` after a box was cut off for up to 15 s. The table has the longest wait of each run, in seconds.

| Design | Commit | `steward_links` | Cuts of 3.3 to 15 s |
|---|---|---|---|
| Remove a seat after 0.75 s of silence | `a681704` | **8.9, 9.5, 8.9** | Not run |
| Keep a lone silent seat for good, and that of a box which is up for 10 s | `d5c6063`, `dd83edb` | 2.6, 2.8, 2.8 | **13.7, 13.4**, 2.3 |
| **Keep either for 1.5 s, and let the status count no seat that the steward cannot hear** | `608914c` | 2.5, 2.7, 2.8 | 1.7, 2.4; in `healed_cuts` 2.6, 2.4, 2.7 |

**Wrong guess: that a listed seat votes the moment that it is back.** The arithmetic of the second design is right: four working voters bear one
more loss whether or not a fifth is listed. It passed every scenario, seven soaks of 13 minutes, and a second reader's 350 seeds on the model in
`tests/etcd`. But after a cut of 7 s, the kept seat was of no use for 6 s, and then for 7 s more. That fits TCP's doubling pauses, which we cap on our
own links and cannot on etcd's (reasoned). The old haste had hidden this, since a new seat has new connections. We found it only by asking why a
wait of 3.2 s, in a soak that had passed, ended when a dead box returned.

So a silent seat stays only while such a pause would be short. It goes sooner if its box is down, and its going makes the quorum smaller or
makes way for another step. The roster names a seat after 0.75 s of silence, which is well before a lone one goes, and the status is then not healthy.
The status also waits for the seat of a box that is out for a cut link.

That 3.2 s had a cause of its own. A leader that had lost its large packets for 7 s went on telling its host that it led, for seconds after another had
been elected. Played at will, with two deaths just after, that once cost 5.22 s in nine tries. Since `2746f83` the status counts no seat that has missed an
election; twelve tries then took at most 2.5 s. **That makes the status true, and the seat no quicker**: two deaths before it is healthy can still wait for that seat.

| Also considered | Verdict (reasoned) |
|---|---|
| Found a new etcd from the two voters that are left | They would have to prove that the silent two had not become a quorum |
| Have a host end its own seat when that falls behind | With two boxes dead, one stall would end the quorum for good |
| Set timeouts on etcd's sockets from outside | It needs the right to trace that process |
