# Deleting or listing producers read a whole cold shard at once

**Found by** a model reading [the design for cold processes](../cold-processes.md). One entry made 5,163 reads for 10,000 processes, and that grew with the shard.

**Fix.** From protocol 10 on, a deletion visits 2,048 processes in its entry and in each Tick. It is answered at once, so it ends whatever becomes of its gateway. Until then the producer's inputs are answered `Busy`,
reads show it as gone, and a backup waits. Letting its inputs in at the processes that were done would be wrong, since a removal can have a process visited twice.

A listing changes nothing, so the primary alone keeps its progress, under an id from the gateway, and answers `Unfinished` after each 2,048 records.

**Cost.** A producer cannot be used again until its deletion has ended, which takes 500 Ticks in a shard of a million processes.

**What is left.** A deletion is still done at once in a held cluster, between the opening and the taking of a backup's cut, or if a backup meets several.

**Tests.** `ColdShard.ForgetsAProducerWithoutReadingAllItsProcessesInOneEntry` and `ColdShard.ListsItsProducersWithoutReadingAllItsProcessesInOneEntry`.
