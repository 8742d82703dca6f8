# An input that was answered "not applied" was applied by the gateway's second copy

**Found by** a model testing the gateway.

**How it showed.** During `tandem split`, or a pause of two boxes, an input that did not start its process got that refusal, and was applied all the same.

**Cause.** The gateway sends pending inputs again after a split or a timeout. It passed on the first copy's refusal, which leaves no trace in the shard. By the time
the second copy came, another producer had started the process. A gap, a full key store and a hold after a restore had the same hole.

**Fix.** A call knows which of its copies are open (`gateway/dispatch/attempts.hpp`). A refusal of an earlier copy only closes that copy. One of the latest is passed on if no
other is open, and is otherwise `unknown`. A count of open copies was not enough, since an answer can come twice.

**Cost.** An invalid input that meets a failover can get 503, and its refusal on the repeat.

**Test.** `CallsTest.NoInputIsCalledUnappliedWhileAnotherCopyOfItMayRun`.
