# A message of both languages was vetted only as C++

**Found by** a model testing types that move between C++ and TypeScript.

**How it showed.** A type in each language took one message. An input with a string outside its union got 200, and parked the TypeScript process.

**Cause.** A module lists such a message once, with its C++ type, and that type was used for every receiver, also in a deploy's check.

**Fix.** From protocol 10 on, a message is vetted by the type that its receiver accepts.

**Test.** `tests/typescript/languages.test.ts`.
