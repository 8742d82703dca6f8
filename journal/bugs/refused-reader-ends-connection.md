# One refused `follow` stopped a whole C++ client

**Found by** a model testing the gateway.

**How it showed.** A client that followed a mistyped name, or one outside its token's prefix, went from box to box for ever. Its other readers and its inputs got nothing.

**Cause.** The frame has its id in a member, so the gateway took it for one with no id, and ended the connection.

**Fix.** The refusal names that id.

**Test.** `Binary.RefusesAReaderOfABadNameAndKeepsTheConnection`.
