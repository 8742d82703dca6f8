# Different payments shared a key when their name was an optional that held an empty string

- **Found by** a model testing connectors.
- **How it showed.** A process counted 123 cents as paid in three calls, and the service took 100.
- **Cause.** A field was a name if any of its bytes was not zero, and an optional's flag is such a byte.
- **Fix.** From protocol 10 on, the value is taken out of optionals and variants before the test. Such calls have a count of their own: with the others' count, they would shift the keys of later unnamed calls in a restore of an older backup.
- **Cost.** Each copy derives the key itself, so the cure waits for `tandem upgrade`. An optional that holds 0 is no name either, as the manual says, so whoever numbered an invoice 0 in one gets a new key for it.
- **Test.** `CallKeys.AnOptionalThatHoldsABlankIsNoNameAndShiftsNoOtherKey`. `CallKeys.AreThoseThatTheFirstReleaseWithServicesGave` has keys that the code of 0.6.0 gave.
