# `recover` did not warn of a majority if a drained box was listed

**Found by** a model testing the operator's procedures. The three named boxes of five then served as a second cluster.

**Cause.** The command counted every listed box.

**Fix.** The status says which boxes count, and the command goes by that.

**Test.** `DrainedBox.IsAwaitedByTheStatusAndMakesNoMajority`.
