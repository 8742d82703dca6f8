# A different input under an old number was taken for a repeat

**Closed in protocol 11:** such an input is acknowledged only if its sender [vouches for its count](../owners.md). The rest is about earlier protocols.

The model that wrote [the check](../reused-numbers.md) recorded it. A client that gives a used number to another input, against the rules, gets `duplicate`, and that input is dropped.

**Fixed in part.** For a shard's recent inputs only 16 bits of the digest were kept, so one such input in 65,536 passed. From protocol 8 all 32 are, for up to 32 KiB more in each shard.
`Inputs.ARecentNumberIsToldByTheWholeDigest` shows it.

**No fix exists for older numbers.** To tell any old number's input from another, a shard must keep some bits for every input ever taken, without bound. Refusing every repeat that it cannot check would tell an honest
client that an applied input was not applied, which is worse. From protocol 9 the answer says that nothing was compared, and a client can ask for [an exact check](../what-is-forgotten.md).

Both ways were later built, passed `KnownBugOldNumbers.*`, and were taken out again.

| Attempt | What was wrong with it |
|---|---|
| Answer `reused` to whatever cannot be compared | An honest repeat was refused once 4,200 other inputs had come between, as they do within one failover of a busy shard |
| Keep every producer's digests, as for one that says what it has had acknowledged | It only moves the limit to 100,000 inputs. By the layout it takes 4 bytes for each input, which is 16 GB a day in each copy for 41 million meters that report every 15 minutes |
