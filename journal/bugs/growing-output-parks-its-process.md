# A sound process could park as its output grew

**Found by** CI, where `Consoles.OneThatStopsForTooLong…` failed once and printed nothing. It then passed 120 runs of 120 on another machine.

**Cause, which is likely and not proved.** A process's output is one `Buffer` of up to 256 MiB. It grew by copying, inside the `emit` that filled it, and so inside that handler's second of processor time. A virtual machine can need [over 3 s for each GiB](../separate-machines.md) that it touches for the first time. The process then parks, and the test's reader skipped `alive` events for ever.

To check that, a preloaded `memcpy` was slowed to 200 MB/s for blocks over 100 MB. The test then hung and printed nothing, as in CI. With the fix it passed under the same library.

**Fix.** A buffer of 32 MiB or more is mapped, and grows with `mremap`, which copies nothing and touches no new page. That holds for every buffer, and no longer doubles a large one's memory for a moment. The test's reader now gives up after a minute, and says why.

| Not chosen | Why |
|---|---|
| `realloc` | A node zeroes what is reallocated during a handler, which touches as many pages. Under the sanitizers it copies |
| An output in segments | A page of records would end at a segment's end, and so differ between a copy that was loaded and one that ran |
| Not charging a handler for the runtime's time | A loop of such calls must still end |

**Wrong guesses.** That another test had killed this one through a reused process id: a search of the tests found no likely case. That a take-over left the stream stuck: with hosts and nodes frozen at random, no stream stuck. Taking 80 GiB of memory first did not make fresh pages slow on that machine.

**Cost.** It was not measured by itself. AddressSanitizer does not watch the ends of a mapped buffer.

**Tests.** `LargeBuffer.*`.
