# Three tests failed the gate when the machine's disk stalled

- **Found by** the gate, in [its second whole run](../the-gate.md#two-failures-in-the-second-run).
- **How it showed.** The tests of floods, of a state that outgrows its limit, and of large answers waited 6.6 and 7.8 s, against a bound of 5 s.
- **Cause.** Their five boxes share one disk with the machine's other tenants. A stall of it is a fault of all five at once, which is beyond the promise, and is not what these tests are about.
- **Fix.** Their boxes keep their data in `/dev/shm`, if that has 16 GiB free. Bounds and workloads are unchanged. The other tests of containment still use the disk.
- **Cost.** An independent check found that this is weaker: the gate can no longer see a pause that these tests' own writes cause. So `make soak` runs the same bodies on disk.
- **Test.** `InMemory/Tight*` in the gate, and `DISABLED_OnDisk/Tight*` in `make soak`.
- **Likewise,** `Node.SixEndlessLoops...` failed once in 38 runs on a busy machine. The gate now judges its processor time. That would miss a node that blocks, so `make soak` keeps the 5 s by the clock.
