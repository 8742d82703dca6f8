# The known issues that had no test

Before 0.7.0, about half of the README's known issues had no test. Each below was tried on the code of the day, on a machine whose 32 cores had a load of 35 to 85.

## Forty slow processes

Forty HTTP clients each kept one slow process of a shard busy. In three runs of three, at least six requests, mostly first ones, waited 10 s and got 503, while other clients were answered in under a second.

Every client numbered its idempotency keys from 0, and the scheduler took an input's key for its sender. So all first inputs shared one sender's account, and got one turn between them.
A key now names no sender. The longest waits in three runs were then 3.5, 3.7 and 4.4 s, where one turn for each process takes about 2 s. The price is that a job which sends one key to many slow processes no longer yields to other senders.

*A wrong guess* was that a sweep made the planner forget which processes had inputs waiting. A test of that passed without a fix, and the fix changed nothing on real boxes.
The simulator had not shown the bug, because its clients number their inputs. The test is `Scheduler.ProcessesTakeTurnsThoughTheirInputsHaveTheSameKeys`.

## A query beside slow handlers

A snapshot did not say which inputs in a process's mail were still unacknowledged. A copy that was loaded from one took them all for acknowledged, and so failed a query or an export. The count is now in the process's record. That also removed an exception for large states, which had the same fault on every copy.
A restore clears the count, because a held shard acknowledges the repeats of such inputs.

## Pods that are deleted together

Three hooks each found a restart safe before any box had stopped. A pod now takes a turn in the pods' ConfigMap, by a write that names the version that it read, and then asks its box again.
Its successor gives the turn back. The others pass over a turn that they have seen unchanged for 20 s, since a pod may never return. No test reaches that expiry.
Three of five pods stopped together before. They then took 9.4 s in turn, and the longest wait was 0.06 s, in one run of `kubernetes.life`.

## A split beside slow handlers

With six busy slow processes and a box that had just restarted, `tandem split` took 12 to 26 s. A trace showed the child's spares waiting for a checkpoint, while both backups were about 3 s behind.
A spare asks again after 0.5 s, and then waits twice as long each time. Each new order replaces the one that a backup has yet to reach.

| In the simulator, on 200 seeds | Median | Over 8 s | Longest |
|---|---|---|---|
| As released | 3.2 s | 15 | 16.6 s |
| The primary orders no new checkpoint until the takers have reached the last | 2.2 s | 6 | 16.1 s |

The change was not kept, since it leaves the worst case, whose cause was not traced.

## A site that is lost just after a shard has left it

Of 600 seeds of cuts that move between sites, about a fifth gave some shard a third member in one site, and four had a wait of over 5 s.
On 19 such seeds, the site was switched off as soon as the map had dropped that member. The shard stopped every time, and on 15 the status had said that a site could be lost. With 100 ms in between, none stopped.

## Rows that were removed

| Row | Evidence |
|---|---|
| Five boxes once never turned healthy after a blackout | [856 earlier tries](bugs/box-taken-down-for-an-ended-stall.md#the-blackout-test-that-never-turned-healthy) did not show it, nor did 12 more runs of that test. The one failure, under sanitizers, is still unexplained |
| A query beside slow handlers once got no answer for 30 s | Sixty clients flooded up to forty slow processes for 35 s, with five boxes on four cores. None of 48 queries and exports failed, and the longest took 1.6 s |
| A client that [floods slow processes](held-backlogs.md) once got no outcome for 7 s | [The scheduler](one-scheduler.md) has replaced the rules of that time. In that same run the longest gap was 4.2 s. It had no faults, so the README's row on machines that are short of cores still covers this |
