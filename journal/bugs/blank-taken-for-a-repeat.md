# A client could call an applied input refused

**Found by** a model testing the fixes of the clients.

**How it showed.** A proxy held an input's first copy back, and its retry was refused. The first copy then ran, and so did 5,000 other inputs of that shard. The Python client's blank got `duplicate`, and the client said `refused`.

**Cause.** The shard no longer had the digest that tells the blank from the input.

**Fix.** A shard remembers its latest blanks, and says when it has not compared a repeat. The clients then report `unknown` ([what-is-forgotten.md](../what-is-forgotten.md)).

**Test.** `tests/runtime/forgetting_test.cpp`, and the numbering tests of the Python and TypeScript clients.
