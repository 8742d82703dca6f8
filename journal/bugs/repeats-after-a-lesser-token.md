# After another token had used a producer's name, some repeats were misjudged

- **Found by** a model testing tokens.
- **How it showed.** A narrow token sent the admin's foreseeable first input, and a blank numbered 10^9. The admin's next nine inputs got 200, and were dropped. A token with the same `--messages` could do so at any time.
  And a token that kept its `--messages` but lost its `--consumer` got `reused` for an old, true repeat with `after`.
- **Cause.** Where no digest is left, the shard [guessed](narrow-token-drops-inputs.md) from the two tokens' limits alone. It did not know who had used a number, or whether anybody had.
- **Fix.** A producer that a narrow token has used keeps a `Tenure`: that token, the one before it, the number at which they changed, the first skipped number and the longest gap.
  Another token's input is `reused` if it falls into that gap, if it has no `after` and lies beyond the first skip, or if its sender held the producer before and the number came later. The consumer no longer counts.
- **Rejected.** Keeping every gap has no bound, since a log's reader skips with each input. Asking whether the earlier token is still valid would refuse a successor until its predecessor is revoked.
- **Cost.** About 50 bytes for such a producer in each process, and two short hashes for each input of a narrow token. A producer that returns to its previous token, and repeats inputs from thousands of inputs ago that the other one sent, gets `reused`.
- **Still so.** A token that comes first to a process, foresees the first input and sends one for every later number looks just like a predecessor. Only a digest of each input could tell, as for [old numbers](different-input-under-old-number.md).
  Against a sender with `after` and the same `--messages`, several skips do the same. Tokens without `--messages` are not told apart.
- **Tests.** `Owners.*`, and `KnownBugOwners.*` for what is still so.
