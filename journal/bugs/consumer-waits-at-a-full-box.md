# A C++ client's consumer waited for ever at a box that had no room

- **Found by** a model testing the client libraries.
- **How it showed.** The client's lane had 64 streams, and the other boxes none. It got no record and no error in 40 s.
- **Cause.** The box said "try another", and the client asked the same connection again.
- **Fix.** After 50 such answers, about half a second, the client leaves the box. If a reader has found no room for the client's patience, it ends with `unavailable`.
- **Cost.** A move sends the open inputs again. One `Client` has one connection, and so still reads at most 64 consumers, but it now says so.
- **Test.** `ClientConsumer.LeavesABoxThatHasNoRoomAndThrowsIfNoneHas`.
