# A watch overtook its sender's messages

**Found by** a model testing mail. A supervisor sent a worker 1,000 jobs and a stop, watched it, and started it again. No `Exited` came for the second life.

**Cause.** The messages waited as mail, but the watch acted at once, and merged with the watch on the first life.

**Fix.** From protocol 10 on, a watch or the end of one becomes mail whenever its target has mail. It is applied as soon as it would be the first piece, so mail never begins with a watch.
Thus it starts no process, makes none count as running, and is never what a skip drops. A kill applies the waiting watches before it ends the process.
A watch does not press its sender, or a supervisor would be stopped by the worker that it looks after.

**Test.** The suite `WaitingWatch`.
