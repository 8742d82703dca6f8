# After a recovery had emptied one shard, `kafka in` took its name for new

- **Found by** a model testing the connectors.
- **How it showed.** The bridge passed a gap in the topic without a word, so a sound shard's process had 11 of 21 records. If `--to` had once been changed, it applied the earlier records again under the new one.
- **Cause.** A position is the lowest of all shards'. That is right for inputs, but the bridge's notes about itself are positions too, and read as 0.
- **Fix.** Reading a position also gives the highest, if that differs, and the bridge goes by that for its notes. It also notes the offset at which `--to` changed. Records before that count as a gap.
  Copying the positions to the emptied shard would need the cluster to know which of them stand for inputs.
- **Cost.** A fourth position for each partition whose `--to` has changed.
- **Test.** `KafkaPositions.*`.
