# A late request set a deleted producer's position

**Found by** a model testing guards. A proxy delivered a `PUT` of a position after the producer's `DELETE`. The producer's next run would have skipped 500 records.

**Cause.** The `PUT` went to the shards with no fence, and without its client's consent.

**Fix.** It is a command on its producer. Consent and `If-Match` hold at once, and the fence from protocol 10 on, since a shard of 0.6.0 that is held would carry out a fenced raise.
A bridge raises positions all the time, which would keep changing the version of a skip of all processes. So raises move that version only now and then, as they do any other's.

**Cost.** One more commit on every shard for each raise, and a round trip to the client.

**Test.** `GivenUp.ACommandThatNamesAVersionDoesNothingAfterALaterOne` and `ARaiseOfAPositionDoesNotKeepOutASkipOfAll`.
