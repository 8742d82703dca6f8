# The fault scenarios' driver fell behind its own clients

**Found by** CI.

**How it showed.** Under sanitizers, `faults.throws` failed with waits of 5.31 and 6.26 s, and `faults.guild_faults` with one of 7.48 s, for a record that the C++ reader had at once.
Each run also said that its driver had been held up, for 3 to 33 s.

**Cause.** Some seventy threads share one Python interpreter. A profile of `throws` showed it using more than a whole core, half of that in the readers. Each record cost a write, after which its reader
queued for the interpreter again. A fault of the product is not ruled out.

**Fix.** The readers' sights are gathered, and written with the next other event. A scenario reserves 8 processors, or 16 under sanitizers, and those two run alone. No limit, timing, workload or seed has changed.
The driver still has little to spare, and the readers would be better off in processes of their own.

**Test.** None but the scenarios.

**Wrong guesses.** The scenarios seemed to starve each other, until `throws` failed alone on an idle machine. Pinning the driver's threads to one core made it slower.
Damaging disks in another process cut a blackout from 58 s to 5 s, and was undone: a second model judged that it shrinks the backlog, and so weakens the test.
