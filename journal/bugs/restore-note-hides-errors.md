# A failure of the store silently cost a restore its note

- **Found by** a model reading [the notes that restores leave](second-restore-with-an-earlier-clock.md).
- **How it showed.** With a store that fails one kind of request, a restore took a failed listing for "no notes", and a failed write for a read-only place. It succeeded, and plain ids could then fall.
- **Cause.** Both requests caught every exception, since a store could not say that it is read-only.
- **Fix.** A store throws `WriteDenied` for that alone, and the restore then prints a line and goes on. A failed listing stops it before the cluster is given anything. Any other failed write makes it exit with 1, and running it again leaves the note.
  The note is still written last. Written first, it would let a full disk at the backup's place prevent a restore.
- **Cost.** A user who cannot list `restored/` cannot restore from that place.
- **Test.** `RestoreNotes.*`, `Restore.ThatCannotLeaveItsNoteSaysSoAndLeavesItWhenRunAgain`.
