# An accepted deploy parked processes later

**Found by** a model testing deploys. A timer and a table held text that the new `SavedAs::load` refused. A timer's type kept only its handlers for
asks. A watch outlived the deploy that had `--drop Exited`.

**Cause.** The trial ran the new module's code only on states. For the rest it stopped at the fingerprint, and it did not look at watches.

**Fix.** It loads tables, has the module decode each waiting message, compares the kind of handler with the message's envelope, and counts a watch as
a waiting `Exited`. A dropped message that fails in these ways is discarded. A module built with 0.5.0 has no way to decode a message without handling
it, and is not checked for that.

**Test.** `ChangedMessage.ATimerThatCannotBeDecodedIsDiscardedOnlyOnRequest`, `ATimerWhoseTypeBecomesAPurposeIsDiscardedOnlyOnRequest` and
`AWatchNeedsItsDropInEveryLaterDeploy`.
