# A restored cluster told a former token to try again, for ever

- **Found by** a model testing tokens.
- **How it showed.** Healthy boxes answered 503 in place of 401, and a stream got 200 and was never told.
- **Cause.** A secret ends in the version of a map that lists it. A box with a lower version took itself to be behind, and a restored cluster counts from 1.
- **Fix.** A new token is confirmed only once [every box that serves has it](../revoking-everywhere.md), so from protocol 10 such a box answers 401 whatever the version. Putting the origin into new secrets would have done nothing for old ones.
- **Test.** `Tokens.OneThatIsNewerThanTheMapIsNotCalledUnknownBeforeTheUpgrade`.
