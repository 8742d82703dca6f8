# A command that was given up still landed after a short cut

**Found by** a model testing the fix for such commands.

**How it showed.** A box was cut off for 0.13 to 0.39 s as a `DELETE` reached it. The client went on through another box. The first `DELETE` then removed a consumer or a token that had been made again, or a producer, whose input counted twice: 12 of 13 tries.

**Cause.** [The fix](given-up-command-lands-later.md) asks whether the client has closed its connection. After the cut, the box gets its fence before that close arrives.

**Fix.** The box now needs [proof of consent](../consent-to-a-version.md).

**Test.** `GivenUp.ACommandWhoseClientsCloseHasNotArrivedDoesNothing`.
