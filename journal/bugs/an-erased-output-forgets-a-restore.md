# An output that lost its records forgot a restore

**Found by** reading the code that gave [plain ids](../plain-ids.md) their jumps.

**How it showed.** A reader has seen record 4. A backup with two records is restored, the process emits four more, and is erased. The reader resumes after 4, and gets a `gap` but no `reset`.
The first test showed that it was wider than reported. A process that merely ended ten minutes ago did the same, and so did a reader with eras. After a second restore, a reader of the true history was reset for nothing.

**Cause.** An erasure and an expiry kept only the output's last number. Its eras and jumps went with the records.

**Fix.** What outlasts the records is now a list of *runs*, each with its era, its offset and its last number. The output is made again from those, so the gateway has no special case, and the one that it had is gone.
All options were reasoned, and only the last was built.

| Option | Verdict |
|---|---|
| Reset every reader whose id has no offset | It tells the readers of the true history that their records were undone |
| Keep the whole output of a name that has a jump | About 500 bytes for every ended name of a restored cluster |
| A table of last numbers for each offset | 12 bytes a name, but it does nothing for readers with eras |
| A table for each era | Exact, but a new name's first record would search every table that the shard has ever made |
| Add the era's place to each item | Exact, and 16 bytes where the manual says 12 |
| **An item names a run in a shared list, in place of its number** | Exact. Short lives mostly end at the same number in the same era, so they still take 12 bytes |

A restore also looks at the ended names when it checks that its offset lies above all ids. It used to look only at outputs that were still whole.

**Test.** `RestoredOutput.TellsAReaderOfTheUndoneHistoryThoughItWasErased` and `RestoredOutput.TellsThatReaderThoughItEndedLongAgoAndWasRestoredOnceMore`. Both failed without the fix.
`PlainIdsTest.AnOutputThatWasErasedTakesEitherIdOfAnEarlierRecord` asserted the wrong answer, on a list that no shard makes any more, and was replaced by one that asks for the `reset`.
