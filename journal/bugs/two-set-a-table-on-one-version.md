# Two clients could both set a table on one version

**Found by** a model checking what the manual admits. Two that sent the same value under the same `If-Match` could both get 200, so a count that both raised rose once.

**Cause.** Shard 0 told a gateway's repeat by its version and its value.

**Fix.** From protocol 10 on, each change has an id, and the shard keeps the last 256. Another client's change is overtaken, whatever its value. A repeat is now also known after later changes.

**Test.** `ChangedMessage.OfTwoThatSetATableToTheSameValueOnOneVersionOnlyOneSucceeds`.
