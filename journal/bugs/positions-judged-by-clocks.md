# Readers kept records that never happened, or were called foreign for nothing

- **Found by** three models, which tested the operator's tools, kept a record of clients' requests, and built a ledger from the manual.
- **The rule** is now the same for each kind of position. One that this history does not list has nothing in common with it, and missing evidence never means "foreign".

| How it showed | Cause | Fix |
|---|---|---|
| After older folders and then a later backup, a reader with eras ended with 1, 2, 3, 104, 105, 106, 7 | `find_fork` took an unlisted era to have branched off in the one before it in time | An unlisted era is reset to 0, unless it is older than all that the output remembers and its records are gone |
| An id of 0.5 from another cluster skipped a backlog | It names no issuer, and was believed | It gets `reset`, and its acknowledgement 409 |
| A ledger that stores no id booked 7,000 cents for 4,000 after a restore | Only a stored id made records `perhaps_repeated` | A stream that opens with no id marks all that was kept before the last restore or accepted loss. A model testing the fix added the start from copied folders |
| After a second restore, a historian whose database went back to a dump skipped two rows in silence (found by a model testing the bridges) | A reader that could not be placed got `reset`, and never `gap` | It gets both if records that it cannot have had are acknowledged |
| During a split of shard 0, a good acknowledgement of another part got 409 | Both halves answered, neither owned the part, and so no branch was known | Shard 0 and its child speak for all unless an owner was asked |
| A second restore with a clock 30 s behind gave lower plain ids | The note was compared with the clock without the margin for the jump at the release | The margin counts. Adding 12 days at every restore would use the ids up in seven years of nightly trials, so a note that is already that far ahead needs only 19 hours |

- **Cost.** A reader with eras that has seen a failover after the backup's cut now reads again from the start, where it used to go back to that failover. Some records are marked that nobody had read.

**Tests.** `Histories.*` draws trees of failovers, older disks and restores. Also `ReturningReaders.*`, `Bookmarks.*` and `RestoreNotes.*`.
