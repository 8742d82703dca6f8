# A reader with another consumer's id skipped a restored backlog

- **Found by** a model testing the core. 0.6.0 has it too.
- **How it showed.** A backup held five unread records. The consumer was then deleted and made again, or its reader used a new cluster for a while. In the restored cluster that reader got `reset` and none of the five, and its next acknowledgement deleted them.
- **Cause.** `standing_of` took every id of a cluster that had never been restored for an ancestor's, even when its birth had just been found to differ from the backup's.
- **Fix.** That rule is gone. An id of another cluster is good only if it bears the birth of the consumer that was backed up.
- **Cost.** A reader that sleeps through two restores in a row now goes on from the last acknowledgement, and an acknowledgement of its old id gets 409. It got `reset` before too. A backup names only the latest birth, so nothing tells its id from a stranger's, and a repeat is the lesser harm.
- **Where it ends.** An id of 0.5.0 names no issuer, and is still believed.
- **Test.** `Bookmarks.AreGoodOnlyInTheirOwnLineOfHistory`. One of its lines had pinned the bug, and now demands the opposite.
