# A replayed kill said that applied inputs had been dropped

**Found by** a model testing the core, from the code. The tests below confirmed it.

**How it showed.** Two inputs were applied, and the process was killed. The first then failed on a replay. Repeats of both were told that an operator had dropped them. And a kill that had got 404 got 200 when it was repeated.

**Cause.** The replay judged the kill by its own state, in which the process was parked with those inputs as mail.

**Fix.** From protocol 10 on, a transcript lists each process that a command killed, with the number of inputs that it dropped. A replay calls only that many of the last ones dropped, and kills nothing where the primary found nothing.

**Tests.** `Reruns.ALoggedKillCallsOnlyThoseInputsDroppedThatItHadDropped` and `Reruns.AKillThatFoundNoProcessFindsNoneOnAReplay`.
