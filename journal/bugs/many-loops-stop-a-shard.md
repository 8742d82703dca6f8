# Over twenty endless loops stopped a shard for more than five seconds

**Found by** a model reading [the bounds on slow handlers](../slow-handlers.md#endless-loops). On five real boxes of a crowded machine, forty loops of one handler held up a bystander for 17 s.

**Cause.** Each loop restarts the node, and the shard answers nobody until it has run its whole log again. The forty inputs are all in the log before the first has run.

**Fix.** From protocol 10 on, the shard takes a *respite* after the second loop in a row, and then after every fourth. It puts off the events that are like those which looped, as it would for a deploy. Overruns of memory count too.

The log's time stands still for entries that are logged already, so no span of it shows that the node has caught up. The respite therefore lasts until the shard has come to the Park's own entry, then to a Tick, and for 250 ms more, in which the gateways send everything again.

| Tried | A bystander's longest wait |
|---|---|
| After every fourth loop | 6.2 and 7.0 s, since the first loops get the most time |
| After the second, and then every fourth | 2.4 to 4.6 s in three runs, on a machine that was less crowded |

To halve the limit further would only move the number, and park more sound events.

**Cost.** It takes up to a quarter longer until all have parked.

**What cannot be done.** If the loops come on messages that differ, a sound event of that same handler looks like the next loop until it is run. It waited 16 s behind the forty.
The same holds for slow inputs. In ten seeds of the simulator, a quick event waited 7.7 to 18 s behind 400 inputs of 60 ms for its handler.
An event of another handler waited 3.9 to 5.3 s there, and 1.6 to 7.8 s beside 800 inputs of 30 ms. Those waits were not traced.

**Proposed, and not tried.** A respite could spare a process whose latest event of that handler was quick. That would help a busy bystander, but not a new one, and not when busy processes begin to loop.

**A wrong guess.** Events were first put off before their process had started, and a read then showed an empty state. Two of 3,750 seeds found that. An input is now turned away sooner, and [such a process is not shown](put-off-message-starts-its-process.md).

**Tests.** `ManyLoops.*`. For slow inputs, [the scheduler](../one-scheduler.md) has cured what was left (`SlowHandlers.OnMessagesThatDiffer*`). For loops it remains (`KnownBugManyLoops.*`).
