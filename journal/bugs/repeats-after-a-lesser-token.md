# Open: after a token with fewer rights, some repeats are misjudged

- **Found by** a model testing tokens.
- **How it showed.** A narrow token sent the admin's foreseeable first input, and a blank numbered 10^9. The admin's next nine inputs got 200, and were dropped.
  And a token that kept its `--messages` but lost its `--consumer` got `reused` for an old, true repeat with `after`.
- **Cause.** Where no digest is left, `follows_lesser_token` [guesses](narrow-token-drops-inputs.md). It trusts the first input's digest, though later numbers were skipped. And it takes a change of the consumer alone for other rights.
- **Fix.** None yet. For the first, a process must remember which numbers a lesser token skipped. For the second, ignoring the consumer would let a token that is limited to one drop the inputs of a token that is not.
- **Tests.** `KnownBugOwners.ALesserTokenThatForesawTheFirstInputUsesUpNoNumbers` and `KnownBugOwners.ATokenThatLostOnlyItsConsumerMayRepeatWhatCanNoLongerBeCompared`.
