# A producer that sent no timeline could store a position past undone inputs

**Closed in 0.7.0** by [branches](../branches.md): the header is required, and the shard compares it. An empty value with `from` 0 still passes: the bridge from Kafka stores its own marks so, and while that was refused no bridge could start, nor one of 0.6.1 outlast a roll. The rest is about 0.6.1.

- **Found by** a model fixing [the same for `kafka in`](position-past-undone-inputs.md).
- **How it showed.** After a recovery, a `PUT` with no `Tandem-Timeline` was taken if the shard still had its `from`. After disks came back from images, so was one with the header.
- **Cause.** The request is that of a producer which has lost nothing. But such a producer has read its position since the loss, and the shard did not ask that.
- **Fix.** From protocol 10 on, a shard that may have lost inputs raises a position only once it has been read again. Images look like a blackout, so each founding counts, and draws a new timeline too.
  A refusal does not count as a reading: its answer can be lost, and the repeat would then pass.
- **Cost.** After a blackout a running producer gets one 409, and sends again from its position. A Kafka bridge joins its group again. A producer must read its position before it first raises it.
- **Where it ends.** A shard cannot tell who reads. If a monitor reads the position first, only the header protects the producer (`ShardBranches.APosition*`).
- **Test.** `PositionsAfterALoss.*`.
