# One request with many readers took gigabytes on four boxes

**Found by** a model testing the gateway.

**How it showed.** 1,500 readers of a process with 250 KB of output took 1.5 GiB on each of its shard's boxes, and held up other clients for seconds.

**Cause.** Each reader asked for its page at once, and was sent it whether or not its connection had room.

**Fix.** Feeds that may be behind take turns, with a bound on the pages under way, and a full reader asks for none. It keeps its place in the line, or the first readers of a connection would starve the last.
Many readers therefore take several round trips to open. A shard also answers Busy in place of a page, a log or a listing once an entry has 16 MiB of answers.

**Test.** `CatchingUp.ReadersTakeTurnsAndNoneAsksWhileItIsFull` and `LargeAnswers.OneEntryGivesOutOnlySoManyPagesOfABacklog`.
