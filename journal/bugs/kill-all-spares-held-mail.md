# `kill --all` missed a process that only its mail kept alive

- **Found by** a model following the manual on restores.
- **How it showed.** An admin's input to a new name waited in a held cluster. `tandem kill --all` said "Killed 0 processes", and the input ran at the release.
- **Cause.** The command pages through a listing, which leaves out a process that has yet to start. A kill by name asks whether it is alive, which mail is enough for. Slow mail could hide a process in the same way.
- **Fix.** From protocol 12 on, the command asks for a listing of all that are alive. `tandem ps` shows what it showed.
- **Cost.** None.

**Test.** `Restore.ListsForAKillTheProcessThatAHeldInputWillStart`.
