# A deeply nested record reached its readers with no content

**Found by** a model testing the connectors.

**Showed as** `{"type":null,"body":null}` for a chain of 600 structs. Nothing parked, and `kafka out` and the historian died on it at every start.

**Cause.** `emit` took what the JSON writer refuses, which stops at 1,000 levels to protect its stack.

**Fix.** From protocol 10 on, `emit` and `reply` throw beyond 900 levels, so the process parks with the event kept. The margin is for Python, whose parser stops near 1,000.
The C++ client's parser stopped at 256, and now reads all that a box can write.

**Cost.** A module with a message that can hold itself has each record and reply walked once. Other modules test one flag.

**Test.** `Nesting.BeyondWhatAClientCanReadParksTheProcessAndLosesNoRecord`.
