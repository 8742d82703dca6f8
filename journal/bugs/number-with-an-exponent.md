# A repeat was refused if it wrote a number with an exponent

**Found by** a model testing the gateway.

**How it showed.** `1e3` after `1000` got 422, so the producer would send it again under a new number.

**Cause.** The digest hashed a number's text.

**Fix.** From protocol 8 the number is first written out in full. Shards still hold digests of the old kind, so an input with an exponent carries both, and a repeat may match either.

**Test.** `Catalog.ANumberHasOneDigestHoweverItIsWritten` and `Batches.ARepeatMatchesTheDigestThatAnEarlierVersionGaveIt`.
