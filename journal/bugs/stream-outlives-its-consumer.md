# A stream outlived its consumer's deletion, and in a restored cluster dropped records

**Found by** a model testing the gateway.

**How it showed.** After a `DELETE` and at once a `PUT`, the old stream went on with the new consumer's records. In a restored cluster it skipped the first, and its acknowledgement dropped them.

**Cause.** A stream polled by name alone. A new consumer's stamps counted no restores, so they lay below the old position.

**Fix.** From protocol 8 a consumer has a birth, and a stream ends if that changes. A new consumer's stamps count its shard's restores.

**Test.** `BacklogReaderTest.EndsIfItsConsumerIsMadeAgainBetweenTwoPolls` and `ConsumerStreams.AConsumerThatIsMadeAgainHasAnotherBirth`.
