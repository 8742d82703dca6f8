# `now()` stayed hours ahead, and nothing said so

**Found by** a model testing what a site can do to a cluster.

**How it showed.** Three of five clocks ran 8 hours ahead for 3 s. `now()` stayed ahead, since it never goes back, and the status had no advice.

**Cause.** The status gave the clock's net step, which was zero, and compared the clock only with the times in the map.

**Fix.** Each box also compares it with its shards' times, so the advice lasts as long as their lead does, through restarts and after a restore too. The cluster's clock still follows most boxes forward at once.

**Test.** The scenario `clock_glitch`.
