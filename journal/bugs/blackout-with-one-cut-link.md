# One cut link kept a blackout from ending

**Found by** a model testing the core, and then twice more by the test that was written for it.

**How it showed.** The link between two of five boxes was cut, and the cluster served on. After a blackout, with the link still cut, nothing served.

After a blackout three steps need a word from every box, and each took that word only over the direct link.

| Step | Cause | Fix |
|---|---|---|
| Founding etcd | Only the first box founds, and it passed the task on only if its own etcd could not run | After a round of 2 s that lacks an answer, the boxes that did answer take turns to try as well (`Founder::stand_in`). The fence keeps two founders safe, and no box is excused |
| Asking witnesses | A restarted box votes only once its line-up has said how old its disk was. Both ends of the link waited for each other, and every claim for them | After 2 s the question also goes through a witness that has answered, and the answer comes back that way (`OwnDisk::ask_through_another_witness`) |
| Claiming | A claimant at one end lacked the other's promise for ever. The rest had promised it, and so made no claim of their own | It gives way after 1 s, and takes its next turn after the others (`Membership::give_way_if_cut_off`) |

**A wrong guess.** The finder's script showed only the first, and we took that for the whole bug. In the script the cut is old enough for one end to have left every line-up. The simulator failed two seeds in three when the cut came with the blackout.

| Not chosen | Why |
|---|---|
| Let every deputy call a further one | While a box is really absent, every box would poll every other |
| Vote without the witness after a while | It may be the only one that knows that the disk is old |
| Give way whenever an answer is late | A box that reads a slow disk is late for everybody, and the shard's home would lose the claim that it has loaded for |

**Cost.** Such a blackout takes some seconds longer than others. A claimant also gives way for a dead box that the map still has as up, so its patience doubles up to 64 s, to spare the epoch's 65,535 rounds.

**Where it ends.** Some box must reach all the others, and for each shard some member must reach all of its voters.

**Tests.** `Seats.ABlackoutEndsThoughTheFounderIsCutOffFromOneBoxOrTwo` and `EitherWay.ABlackoutEndsThoughALinkStaysCut`.
