# A burst of inputs waited behind the retries for a pressed process

**Found by** a model testing the pacing of slow processes.

**How it showed.** While clients retried inputs to a pressed process, 5,000 quick inputs to another of its shard took 2 s. Without those retries they took 0.18 s, and on 0.5.0 with them 0.08 s.

**Cause.** A shard now turns the rest of a burst away until it knows that the process is quick. A gateway retries only a shard's 64 oldest calls while any is turned away.

**Fix.** A series whose first input has been turned away three times in a row is *stuck*. Stuck series share one window of retries, and all others a second. A window for each process
would multiply the retries by the number of pressed processes. Thousands of newly pressed processes still fill the second window, until each has had its three tries.

**Test.** `Retries.RetriesForAPressedProcessDoNotCrowdOutThoseForAnother`.
