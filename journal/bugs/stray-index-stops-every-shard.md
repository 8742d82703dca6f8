# A stray index in a handler of many processes stopped every shard

A model testing the runtime found it. One broadcast made 2,000 processes read far outside a vector, and sound processes in all shards waited 6 to 19 s.

**Cause.** Of bad memory accesses, only a null pointer counted as a [clean crash](../one-process-pays.md). Each other one ended two nodes, whose shards all loaded again and got one process further.

**Fix.** An access by the module's own code is clean if no page on either side of it is mapped. One beside mapped memory may end a loop that has overwritten the heap, and still ends the node.
We first let every faulting read pass. A test showed that a loop which adds to each element faults in its read too.

Parking every process on that type of message, after a few crashes and without running it, would cover all kinds. It was rejected, since it parks sound processes.

**Tests.** `CautiousNode.*` in `tests/node`.
