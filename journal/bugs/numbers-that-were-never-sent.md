# An alarm about numbers that a sender never used fired with sound disks

**Found by** the simulator, in 22 of 192 seeds.

**How it showed.** A receiver confirmed a number that its sender had jumped over. [The alarm](../send-numbers.md#a-log-that-has-gone-back-in-time) was taken out with no cause found.

**Cause.** By reading, a split does this by design. Once a child has its seed, `begin_to_own` notes the last of the numbers that are set aside for seeds as taken, so that a later primary's seed is a repeat.
The child confirms that number, which no parent ever used. The alarm was not built again, so this was not checked against those seeds.

**Fix.** None is needed for that case, in which nothing is lost.

**Test.** The simulator's seeds check that every message arrives once through splits.
