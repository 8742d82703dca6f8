# The C++ client passed over a record whose callback threw

A model testing the clients and connectors found it. The manual's consumer stores a record and then acknowledges it. When storing threw once, the later records were stored and acknowledged, and the first was gone for good.

**Cause.** The position moved before the callback ran, and the rest of the batch was handled before the exception reached the program. `follow` had the same mistake, and both lost a pending `reset`.

**Fix.** The position moves when the callback returns. After a throw, the client passes over the rest of that stream, and opens it again from the position once the exception has been thrown to the program. A callback that always throws for a record now gets that record for ever.

**Test.** `ClientFailures.AConsumerGetsARecordAgainIfItsCallbackThrew` and `AReaderGetsARecordAgainIfItsCallbackThrew`.
