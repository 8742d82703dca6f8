# Damage to the last synced blocks passed for a torn write

**Found by** the model that wrote the high-water mark, which listed it as a limit.

**How it showed.** It was reasoned, and then shown on one store: a block that was damaged within 100 ms of its sync and a power cut went unreported. With the two other holders gone, acknowledged inputs would vanish in silence.

**Cause.** The mark trailed the journal by up to 100 ms, and no commit waited for it.

**Fix.** A write is reported as synced only once a mark that covers it is on disk. The next write of the journal goes on meanwhile.

**Test.** `HighWaterTest.DamageToAWriteThatWasJustReportedDoesNotPassForATornOne`.

**Cost.** A commit waits for two syncs in a row, and a disk does up to twice the operations. A disk is still judged by its longest single sync.
