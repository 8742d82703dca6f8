# A token for one message raised another token's position

- **Found by** a model testing the gateway.
- **How it showed.** A position went from 5 to 1,000,000, so its producer would have skipped those records.
- **Cause.** Positions were kept apart by the token's prefix, but not by its messages.
- **Fix.** From protocol 10 a token that names its messages raises a position of its own, which all tokens with that prefix and those messages share. It reads the higher of that and the prefix's.
  So a bridge that ran with such a token before the upgrade goes on where it was, and does not start from 0.
- **Rejected.** An owner beside the position would let the narrow token raise it first. The true producer could then neither trust it nor ignore it.
- **Cost.** Such a token's requests for a position ask every shard twice. A bridge that moves to a token with other messages, or with none named, goes back to the prefix's position, and its repeats are dropped.
- **Wrong at first.** A model testing Kafka gave a bridge a wider token. The prefix's position was 0, so the bridge took its name for new, and skipped deleted records untold.
  A first raise now leaves a mark, which counts towards the 10,000 positions. A token with no position gets 409 where it finds one. It does not inherit the other's, which may be a lie.
- **Tests.** `Rights.ATokenThatNamesItsMessagesGoesOnFromTheSharedPositionWithItsOwn` and `ATokenWithOtherMessagesDoesNotTakeAPositionsProducerForNew`.
