# Shards share a log, and each process has one output

Both choices were reasoned.

**A log for each process** would be the simplest to explain. But at full load a process sees about seven messages a
second, which is nothing to batch, and one box's death would change the membership of 36,000 groups. With about four
shards for each node it changes 480, and the whole map is one small value.

The price is that neighbours in a shard share a fate: one slow handler delays the rest.

**Named streams with many writers** would need an owner to order them, which is one more commit on every decision's
way. A numbered output that is part of the process's own state needs none, and fails over with it. A user who wants a
shared stream writes a process that emits what it is sent.
