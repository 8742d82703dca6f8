# The C++ client said `denied` of an input that was applied

A model testing the clients and connectors found it. An input was applied, its box died, and the token was revoked before the next poll.

**Cause.** The client inferred doubt from having left a box, and it had not yet left the dead one.

**Fix.** Each input notes whether it was ever sent. If an open one was, the error is `unknown`.

**Test.** `Inputs.KnowsWhetherAnOpenInputMayHaveReachedABox`.
