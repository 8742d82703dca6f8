# Open: a client can call an applied input refused

**Found by** a model testing the fixes of the clients.

**How it showed.** A proxy held an input's first copy back, and its retry was refused. The first copy then ran, and so did 5,000 other inputs of that shard. The Python client's blank got `duplicate`, and the client said `refused`.

**Cause.** The shard no longer had the digest that tells the blank from the input.

**Fix.** None yet. The client could say `unknown` when a blank is a duplicate and a copy of its input went unanswered.

**Test.** None.
