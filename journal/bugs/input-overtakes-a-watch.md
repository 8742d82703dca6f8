# An input ended a busy process, and its watcher was not told

**Found by** a model testing the core, before the release. [Keeping watches in the mail](watch-overtakes-mail.md) had caused it.

**Cause.** An input, or a timer that is a second late, overtakes the mail. It ended the life that the watch was for, and the mail began another before the watch's turn came.

**Fix.** When such an event ends a process, the watches in its mail are answered and removed. A watch that starts its process stays, since it is for the next life.

**Test.** `Lives.AnInputThatOvertakesAWatchAndEndsTheProcessTellsTheWatcherOnce`.
