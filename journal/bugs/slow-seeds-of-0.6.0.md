# Open: a few seeds with shrunken bounds wait over 5 s

**Found by** the simulator: five of 131,491 seeds on 0.6.0, which waited 6 to 11 s. All five pass now, and are among the seeds of `Simulator.KeepsEveryPromiseOnTheSeedsThatOnceFailed`.

**7215614, 7235902, 7243676 and 7256331** all keep no log for a late member, and copy in chunks of 2 kB. Acknowledgements waited for a third complete copy.
In the three whose frames were read, the member that fetched it kept missing an entry that the others had committed. Each time it skipped to the log's end, and began its copy anew.
A real cluster keeps 16 MiB, so a member would have to fall that far behind during every copy. Nothing was changed for this, and the seeds probably pass only because the timing has moved.

The bug is still there: 7256331 waited 10 s again when its short packets were [compressed](../compact-form.md), which changes only their sizes.

Two stories with those bounds, in which three members were paused or lost packets, waited under 2 s on 0.6.0 too. So they would pin nothing, and were not kept.

**7283206** had windows of 750 bytes, and [retries filled its log](retries-fill-a-full-log.md). That is fixed. What remains is overload: with such windows and syncs of 30 ms, a heavy load offers about as many messages as a channel carries.
A backlog then takes seconds to drain, and its senders take no inputs meanwhile.

With zones that lie apart as well, 10 of 8,611 seeds with such windows waited 5 to 12 s, all under a heavy load. So the seeds combine the two only under a light one.

Since credit [returns early](../slow-commits.md), that story passes on five of eight seeds, with 3.4 to 4.4 s. The other three wait 8 to 9 s for an acknowledgement, and were not traced.

**With no log kept,** a member that answers one entry late is sent nothing more until it has fetched a snapshot. In seed 7200031008 a distant member did so after every entry, and never became fit to lead. The maps of 7300002226 look the same.
Asking such a member at once where it stands was tried, and made a like story's waits longer. A real cluster keeps four times its window, so this cannot come about there.

**Test.** `KnownBugFullWindows.*`.

## Two outages in a row

With [longer chains of spares' snapshots](../spares-snapshots.md), seed 836 seemed to wait 7.4 s in a healthy cluster. It has windows of 750 bytes and a heavy load. The wait is counted from 24.9 s only because the excuse for an outage ends there.

Its two shards had no working primary from 6.6 s to about 12 s, while a zone was cut off. At 12.9 s etcd and two boxes went down, until 19 s. From then on the nodes ran 200 to 300 entries a second, and inputs waited for credit until 32.4 s.
So about 12 s of inputs took 13 s to work off, which is close to what the simulator allows a heavy load: as long again as the outage. But it allows that for each outage by itself, and the second outage used up the first one's allowance.
With the two allowances added up, about 1 s of the wait would be left.

So we see no new fault of the product in it. The check was left as it is, since adding them up would loosen it for every seed. We did not measure how much of the 13 s went into inputs that clients repeated through other gateways.
