# The Python and TypeScript clients applied inputs twice, or out of order

**Found by** models testing the clients.

**How it showed.** A box paused for 0.1 s with a batch whose first input did not start its process. The client was told refused, saved, saved, and the process got
2, 3, 1, 2, 3. In a browser any invalid input did it. And an input that was given up on could be applied after a later one.

**Cause.** A refusal uses up no number, so the clients gave the inputs behind it other numbers or another producer. They assumed that they knew of every stray copy, but a browser
repeats requests by itself. They also assumed that a refused input stays invalid, but a deploy or the start of the process makes it valid.

**Fix.** An input keeps its number. A blank, which `POST /v1/inputs` now takes, fills the number of one that is refused or given up, and the refusal is reported only then. If a stray copy
came first, the client repeats the input to get its answer. A new producer is taken only when the numbers are lost or even the blank is refused, as a box of 0.5.0 does.

**Cost.** A refusal takes a commit, and leaves the producer's number behind. The client believes a `duplicate` for its blank, so it relies on the shard telling a blank from an input.

**Tests.** `tests/python/test_numbering.py`, `tests/web/numbering.test.ts` and `Inputs.ABlankUsesUpANumberAndAppliesNothing`. The models of a process in the first two had
made both of the wrong assumptions too.
