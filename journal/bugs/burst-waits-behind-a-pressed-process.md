# Open: a burst of inputs waits behind the retries for a pressed process

**Found by** a model testing the pacing of slow processes.

**How it showed.** While clients retried inputs to a pressed process, 5,000 quick inputs to another of its shard took 2 s. Without those retries they took 0.18 s, and on 0.5.0 with them 0.08 s.

**Cause.** A shard now turns the rest of a burst away until it knows that the process is quick. A gateway retries only a shard's 64 oldest calls while any is turned away.

**Fix.** None yet. The pacing stays, since the stops of 9 to 20 s that it cured were worse. Each process needs its own window of retries.

**Test.** `KnownBugCalls.RetriesForAPressedProcessDoNotCrowdOutThoseForAnother`.
