# Clients as witnesses of a history that has gone back

**Problem.** Every data folder was put back from one moment. A client that had been told a total of 101 then read 1, from a healthy cluster with no alert. Those disks are the disks of a blackout, so only someone outside can know.
Clients already sent back the highest `Tandem-History` that they had seen. The hard part is never to cry wolf: after a blackout, a failover or a stepped clock, "the cluster went back" would be a new wrong answer.

| Option (reasoned) | Verdict |
|---|---|
| The header has the gateway's clock, and each box writes down every 250 ms that it is alive | It needs slack against false alarms, and misses whatever falls within that |
| The header has a committed time, and each founding of etcd records the gap since the last entry on any disk | This was the plan. But a founding comes before any lane has read its disk, the founder's clock is not the shards' clock, and a cluster with an operator's etcd has no founding |
| The header has a shard and a position | Exact, but positions of different shards have no highest one |
| **The header has a committed time, and each shard remembers the pauses in its own log** | Chosen |

A log's times never fall. So the shard that has the client's entry has no pause around its time, whatever the clocks did, and a false alarm would need that entry to be lost. If every shard has such a pause, it is.
A gateway asks the shards once in each run, because disks cannot go back while it runs. One answer without such a pause settles a mark, so a stopped shard holds up only a client for which no other shard can vouch.
Letting that client through after a timeout was rejected: shards that load slowly after a real loss look the same.

## Details that mattered

- **It stays a number that rises, below 2^63,** so the Python and TypeScript clients of 0.5.1 are witnesses too. It has 42 bits of milliseconds, 9 of the cluster's origin, and 6 each for forks and recoveries.
  With a count of foundings on top, a mark from a cluster that was since restored would never have been replaced.
- **A restore or an accepted loss turns nobody away.** The origin or the forks then differ. That test fails for one restore in 512 and one recovery in 64, and a client is then told of a loss that did happen.
- **The refusal lasts.** It carries no header, and nor does the status for such a client. Otherwise a reconnecting stream could use up the news in the background, and the next read would be silently old.
- **Only entries with requests give their time.** A new primary logs `Begin` before its node has told it the shard's clock, so after a step back that entry's time could lie in an old pause.
- **A C++ client of 0.5.1 leaves a box whose history is lower than another's,** so it cannot be sent marks. A newer one asks for them with a second `History` frame, which an old gateway takes without harm.
- **Streams did not check the header at all,** because they are served while a box is out of touch. They do now.

## What a second look found

- **A false 410 after a recovery.** A gateway that survived still held the time of an entry that the recovery had lost, and gave it out with the new count of forks until its next answer from a shard. A client that took that mark,
  from the status for example, was turned away by a box that started later (`AreGivenNoTimeThatARecoveryHasLost`). The gateway now forgets the time when the forks change. Keeping the old count with the old time would do as well, but needs a second copy of the counts.
  Two tries on a real cluster got no 410. One did get an old time with the new count.
- **A client could not add the box that the shards needed.** After a blackout of three boxes and `recover b2`, nothing commits, so no shard can vouch. With the header, `POST /v1/boxes` and the reads of the map and the tokens
  got 503 after 10 s. Routes that concern only the map no longer wait. They show nothing of a log, and their answers leave the doubtful mark with the client.
- **A wrong guess:** that a child born after a step back would log inside a pause which it had inherited. `ClockMoved` already prevents that, and a test now says so.

**Cost.** A lane sends each gateway one frame of about 9 bytes for each millisecond in which it answers it. It was not measured.

**Tests.** `ClientsAsWitnesses.*` notices the loss of one input that came 2 ms after the copies, and steps the clocks by hours across four blackouts. `WitnessesOfFaults` takes a mark every 7 ms amid random faults, and judges each after a blackout.
