# A watch was answered before its sender's earlier messages had run

**Found by** a model testing the core. [An earlier fix](input-overtakes-a-watch.md) had caused it.

**Showed as** an `Exited` after 300 of 1,500 jobs that were sent before the watch, and none for the life that ran the rest. An input had made the busy worker exit.

**Cause.** Such an exit answered every watch in the mail, whatever lay ahead of it.

**Fix.** A watch stays if messages of its own sender are ahead of it. Order is promised only between one sender and one receiver, so other senders' mail still does not count.

**Test.** `Lives.AWatchBehindItsSendersMessagesIsForTheLifeThatRunsThem`.
