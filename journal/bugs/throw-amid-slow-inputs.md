# Open: an input that throws amid slow ones stops its shard for over five seconds

**Found by** a model testing [the fix for Parks](park-hits-another-event.md). One batch has 400 inputs of 30 ms for as many processes, and then one that throws.
On a machine with twice as much work as cores, a bystander waited over 5 s in 5 of 12 runs: up to 7.6 s, and once 16 s. With no throw it waited 1.6 to 2.9 s. Before that fix and [the respite](many-loops-stop-a-shard.md), it waited 11 and 13 s.

**Likely cause.** The entry's slow inputs run on the primary, on the backup that tries it, and again after the Park, each for 1 to 1.5 s. That was not traced, and does not explain the 16 s.

No fix was tried, and there is no test.

**A lead.** 300 inputs of 70 ms took 44 s twice, where they took 19 and 32 s before the respite. Each respite may have the backups loaded again.
