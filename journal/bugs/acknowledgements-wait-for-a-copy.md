# Open: after two deaths, acknowledgements wait for a whole copy

**Found by** the model that designed the repair, and shown by a model testing the core under load.

**How it showed.** With 120 MiB in a shard and links of 100 Mbit/s, an input waited 10.5 s.

**Cause.** Two complete copies are left, and an acknowledged input must survive the loss of any two boxes.

**Fix.** None is possible with four members. Until a third disk has the state, an acknowledgement would break promise 2, and the link bounds how soon that is. The [second spare](../spares.md) cures it. With fewer spares it remains, as a stated bound.

**Test.** `Spares.AcknowledgementsDoNotWaitForAWholeCopyAfterTwoDeaths`.

**A second spare at the upgrade** is one line, which was written and not kept. The map cannot tell a cluster that came from 0.5.1 from one whose operator chose one spare.
It would undo that choice, add a quarter to the disk writes, and in a cluster with zones move most copies.
