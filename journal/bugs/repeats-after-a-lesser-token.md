# After another token had used a producer's name, some repeats were misjudged

- **Found by** a model testing tokens.
- **How it showed.** A narrow token sent the admin's foreseeable first input, and a blank numbered 10^9. The admin's next nine inputs got 200, and were dropped. A token with the same `--messages` could do so at any time.
  And a token that kept its `--messages` but lost its `--consumer` got `reused` for an old, true repeat with `after`.
- **Cause.** Where no digest is left, the shard [guessed](narrow-token-drops-inputs.md) from the two tokens' limits alone. It did not know who had used a number, or whether anybody had.
- **Fix.** A producer that a narrow token has used keeps a `Tenure`: that token, the first skipped number and the longest gap that a blank left.
  Another token's input is `reused` if it falls into that gap, or if it has no `after` and lies beyond the first skip. The consumer no longer counts.
- **Wrong at first.** A token was also refused any number that another had used since taking the producer over. A model testing this fix ran two bridges from Kafka with a token each.
  When the first took its partition back, its true repeats were called `reused`, and it could not start. Digests last under a second of a bridge's work, so that rule went.
  Any gap counted at first, too. But a bridge skips the records that were refused, and its successor sends those again.
- **Rejected.** Keeping every gap has no bound, since a log's reader skips with each input. Asking whether the earlier token is still valid would refuse a successor until its predecessor is revoked.
- **Cost.** About 50 bytes for such a producer in each process, and two short hashes for each input of a narrow token.
- **Not enough.** Real inputs still [used up another's numbers](twin-token-uses-up-numbers.md).
- **Tests.** `Owners.*`.
