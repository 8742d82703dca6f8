# After a recovery without a majority, a reader skipped a record that only the minority had

- **Found by** a model testing the core. It came with [the fix for stored ids](stored-id-after-parting.md), so no release has it.
- **How it showed.** A primary that was cut off logged an input, and then the questions of some other reader. The majority served the first reader a moment longer, died, and was named to `recover`. That reader kept its place, never got the input's record, and deleted it with its next acknowledgement.
- **Cause.** `Parted` fixed the stamp of the last question in the log, committed or not. So an id that the majority had given out after the cut passed for a shared one.
- **Fix.** `Parted` has the time of the first entry that its primary does not know to be committed, and the shared past ends before that. A copy that has restarted knows of few commits, so the shared past also reaches as far as any stream has said that it had delivered.
- **Cost.** A field in `Parted`, which is of protocol 10. More readers begin at the acknowledgement: those whose last reading the survivors had logged without learning of its commit.
  After a restart of the survivors, or in the middle of a split, that can be any reader of a part, and any that left without a further question.
- **Tests.** `PartedTail.*`.
