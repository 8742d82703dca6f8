# A send to a TypeScript handler that returns a reply parked a process

**Found by** a model testing TypeScript. The receiver parked if the sender did not accept the reply. The sender parked if it accepted that type only for asks.

**Cause.** A reply to a plain message is a send. In JavaScript, though, a caller may ignore a result, and one handler often serves both clients and processes.

**Fix.** If the node refuses such a reply, and the sender is a TypeScript class with no handler for it, the reply is left out. The node is asked first, because during a deploy it delivers a reply that only the sender's next module handles.
A sender that gets one drops it with a line in its log, if the program sends that type only as a reply. Any other message with no handler still parks.

**Test.** `tests/typescript/awaits.test.ts`: "a message may be sent to a handler whose reply the sender has no use for".
