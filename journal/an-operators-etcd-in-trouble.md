# An operator's etcd in trouble

0.5.1 began to try a write, to notice a full etcd. The wrong guess was that a transaction which changes nothing costs nothing: etcd logs and syncs it first, even if it then refuses it.

| | 0.5.1 | Now |
|---|---|---|
| Entries a second for each box, while etcd is full (measured) | 16 to 19 | 0.5 |
| Entries a second for 400 boxes, while it is well (computed) | 100 | 1.5 |

Refusals now back off to 2 s. So do the coordinator's swaps, which were retried every 40 ms. Sorting refusals into passing and lasting ones by their codes was rejected, since doubling from 50 ms serves both.
Only the coordinator, and a box that is out of touch, still try every 4 s. The status of any box takes the coordinator's word. Reading etcd's alarms in place of a trial would cost no entry, but shows neither a missing right nor a quota that no write has yet met.

A trial as large as the map would put megabytes in etcd's log, and would still miss the next map, which is the one that is too large. So a trial takes the size of a swap only after that swap was refused.

The client threw every error away, so a 404 or "user name is empty" never reached an operator. The log and the status now quote each endpoint's answer. A box logs in only when etcd answers 400 or 401, so the same settings work before and after its authentication is turned on.
