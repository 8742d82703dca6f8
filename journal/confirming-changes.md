# An operator's change is confirmed from three disks

**Problem.** A seat of etcd never restarts from its disk, so after a blackout the map is the newest that some host has journaled. That is
safe for shards, since no host acts on a map before journaling it. But an operator was answered as soon as the asking box *saw* the
change. For the length of one sync, a confirmed change was on no disk that counts.

Simulator seed 133155644 added a box, heard "added", and lost power everywhere 10 ms later. The box was not in the map afterwards. No
check was looking for that: the test crashed when it next picked that box. The same window would have brought back a revoked token.
Over 700,000 earlier seeds had passed, and the real-fault scenarios leave far more than a sync between a change and a blackout.

| Option | Verdict (reasoned) |
|---|---|
| Answer once the asking box has journaled the map | Survives a blackout, but not with that disk lost. An input survives any two |
| Restart etcd from its own disks | It cannot be trusted to notice an old one |
| Ask three boxes, with a new pair of frames | Needs its own retries, and a choice of boxes when some are dead |
| **Put the journaled version in each heartbeat** | Chosen. The asking box counts itself and its neighbours, of which about six serve |

It costs a few bytes a heartbeat, and a change takes a sync and up to 40 ms longer.

**Wrong guess: that a stuck disk could simply make the answer "unknown".** With three boxes and one stuck, that was every answer, `box add`
included, which is the cure. The command line then tried the next box and printed "there is already a token named consoles", with the
secret lost. After 3 s, two disks will now do among fewer than five boxes, and never one.
Failing that, the answer is "unknown" after 8 s, and a refusal that follows such a try says so.

**Wrong guess: that two of the *serving* disks could be left out** (`367b309`). Boxes that were down had been left out already. A second reader
stuck three disks of five, one after another, and a revocation was confirmed from a single disk and undone by a blackout, in four seeds of four.
Our test had stuck all three at once, so that none was taken down.

**Wrong guess: that a box in the status had been added.** `tandem box add`, run again after "unknown", sent nothing and printed "Added".
Adding the same box twice is now a change that alters nothing, and waits for the disks like any other.

**A box can no longer remove itself.** The others shut it out as soon as they see that map, so it would never hear that they had saved it.
It answers 503, and the command goes on to the next endpoint.

`ConfirmedChange` in `tests/simulation` cuts the power at the moment of confirmation, and wipes each pair of disks in turn. Before the cure
the revoked token came back for 9 of the 10 pairs.

A search for the same mistake elsewhere found that "killed", "resumed" and "forgotten" passed the gate but, unlike "saved", did not wait for
[three complete copies](repair-holds-acknowledgements.md). They now do.

**Wrong guess: that a change which cannot wait for a third disk must be confirmed from two.** A box that was "added" with one of three dead was gone after a blackout that lost both disks.
And for tokens, "unknown" made the command line try the next box, hear that the name was taken, and lose the secret. Both came from having only two answers for three outcomes.
A change that is made but on too few disks is now answered 202, `pending`, with the secret or the box's number. The exception for two disks is gone. `box add` takes 8 s in that state, where it took 3.
