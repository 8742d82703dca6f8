# A test demanded `duplicate` where the manual allows `saved`

**Found by** the gate, which refused f08e0b2f for `Split.CarriesMessages...` under sanitizers. Only the end of that run's output was kept, and it had the test's name but not its complaint.

**How it showed.** On a busy machine the test failed in 2 of 30 runs, both times at one line: the repeat of a keyed deposit was answered `saved`. The deposit had been applied once.
That the gate's failure was this one is inferred. The gate now ends its output with each failed test's first complaint.

**Cause.** The test was wrong. A gateway that has had to send an input again [cannot tell its own repeat from the client's](../gateway-retries.md#duplicate), and says `saved`, as the manual of 0.6.0 says.
The test repeats its inputs a second after a blackout, when the cluster is healthy but primaries are still handed to the box that was away.

**Fix.** `repeat_input` sends the repeat until it is called `duplicate`, and demands the same answer otherwise. Each caller still checks that nothing was applied again, and this test now also demands the first reply.
Four other tests repeated an input just after a restart or a restore, and use it too.

**Not done.** The shard could tell the two repeats apart if it kept each request's id with its producer. Both words are the same acknowledgement, so that is not worth a larger state for each process.
