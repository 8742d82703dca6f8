# A long refusal parked the process that was told of it

**Found by** a model testing TypeScript. A refusal of over 4 KiB was cut inside a character, and the sender could not read its `Undelivered`.

**Cause.** The node cuts by bytes, and a TypeScript process takes only well-formed text.

**Fix.** The receiving module replaces each stray byte of the reason with U+FFFD. That needs no new protocol, and also covers a C++ process whose reason is no UTF-8 at all.

**Test.** `tests/typescript/exact.test.ts`, "a refusal that was cut inside a character".
