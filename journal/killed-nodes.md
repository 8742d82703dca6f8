# A step that gets its node killed

## The problem

A handler that allocates without end meets a cgroup's limit before Tandem's 1 GiB. The node gets SIGKILL, cannot say what it was running,
and its successor replays into the same step. Against 0.4.0 the test's input was still unanswered after 60 s.

| Option | Verdict |
|---|---|
| Read the cgroup's limit, and stay below it | Reasoned. The limit is shared with the host and the other nodes, and other things kill too |
| Always keep the running step in shared memory | Reasoned. Every event would pay for a rare fault |
| Let the timer of the limits note it | Reasoned. The kill can come before the first tick, and a note can be stale |
| **After a kill, successors note each step. Two kills in one step make the next fail it** | Chosen |

It takes three kills, which were 50 to 60 ms apart in the test. The failure is reported by the node like any crash, so the host knows only
a number, and chores are covered too. A node that is simply too large for its box can park the process that tips it over. That loses nothing,
and lets the other processes run.

## The limit of 1 GiB

It was measured by `ru_maxrss`, which never falls, so an earlier peak was added to every later event's allowance. The resident size is now
read instead. That alone is not enough, since glibc keeps what an event freed and the next fills it without growing. So the heap is trimmed
after an event that grew by 32 MiB. Counting in `malloc` would be exact, but would park a program that only reserves. The timer ticks
every 10 ms of CPU time rather than 50, because what is allocated before the first tick and after the last is not seen.

A wrong guess: that the tests could use real sizes. On a virtual machine the first touch of 300 MiB took over a second of CPU time, and that
limit came first. They use 64 MiB.
