# An acknowledgement that reached only some shards stopped processes for good

**Found by** a model testing the connectors.

**Showed as** a process that took no input in a healthy cluster, while its consumer's reader ran and got nothing. A box had died during an acknowledgement, or `kafka out` had restarted while one shard was stopped.
An MQTT bridge that took over such a consumer never published a command.

**Cause.** A stream opens at the highest acknowledgement of any shard, and hides all earlier records. The shards that lacked it kept those records, counted them, and stayed full.

**Fix.** A stream that finds the shards' acknowledgements uneven sends the highest to each.

**Test.** `BacklogOfTwoShards.PassesOnAnAcknowledgementThatOnlyOneShardHas`.
