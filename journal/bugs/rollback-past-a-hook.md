# A rollback past a hook was accepted if the fields had kept their names

**Found by** a model testing deploys. `tandem rollback` turned `open, closed` into `unknown, open`.

**Cause.** `check_rollback` saw that the state had come through a hook, but refused only for a missing field.

**Fix.** It refuses unless there is a hook for the way back, or a `--drop` names the struct or one of its fields. Nothing shows which fields a hook
has changed, so one named loss stands for all.

**Test.** `ChangedState.ARollbackPastAHookIsRefusedThoughEveryFieldKeptItsName`.
