# While a split's child could not save, its parent answered no scan

**Found by** a model [testing spares and splits](../checking-spares-and-splits.md), which made the child's snapshots hang.

**How it showed.** A scan said that the parent "is not serving", though it took inputs. No erasure ended.

**Cause.** Cuts and erasures shared one test for being in a split, which lasts until the child has saved.

**Fix.** A cut needs only that processes and their sends have changed hands. It reads the live states and no snapshot. So from protocol 10 on it waits only for that.

**What is left.** An erasure still waits. Until the child has saved, the parent's old snapshot and log are the only copy of the child's processes, and an erasure must delete them. Its error does not say so.

**Test.** `Halves.AParentOpensACutThoughItsChildHasYetToSave`.
