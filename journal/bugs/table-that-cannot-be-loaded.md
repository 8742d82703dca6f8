# `table set` took a value that could not be loaded

**Found by** a model testing deploys, and one testing the runtime. One price was typed as `"0,12"`. The command exited 0, and every reader parked.

**Cause.** The value was first decoded in a handler.

**Fix.** Shard 0 loads it in a step before the change begins.

**Test.** `ChangedMessage.ATableThatCannotBeLoadedIsNeitherCarriedOverNorSet`.
