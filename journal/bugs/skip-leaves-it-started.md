# A skipped first event left its process running

**Found by** a model testing lives. The only message that may start a meter threw, and an operator skipped it. The meter then took readings with a default state.

**Cause.** Starting is a step of its own, so that a parked process has a state to show. The skip dropped the event and left that step.

**Fix.** From protocol 10 on, a skip undoes the start of a process that has had no event. At first its watchers were told nothing, as if the event had never come. A model testing the core showed that one which had started the process then waited for ever, so they now get `Exited`.

**Test.** `Lives.ASkipOfTheFirstEventUndoesTheStart` and `Lives.ASkipOfTheFirstEventTellsItsWatchers`.
