# Shared tables

**Problem.** Each of 100,000 meters kept its own copy of a tariff, and the first and the last switched 2.2 s apart. A table must be in memory once on each node, switch at a logged point,
and never let a message run from the new value to the old.

## Who leads a change

| Option | Verdict |
|---|---|
| A gateway, with a [cut](cuts.md) | Reasoned. It was the plan. A cut may be dropped when its gateway dies or a shard splits, which is harmless for a scan. But once one shard has switched its table, all must |
| The map, as for a deploy | Reasoned. It needs a file store, a second gateway that finishes the work, and still a stamp on parcels |
| **Shard 0, through its log** | Built. Its state outlives any death, and it puts changes in one order. A gateway only asks and waits |

Shard 0 sends the value to every shard, about 2 MiB in each Tick, and a [roll call](roll-calls.md) shows that all have it. It then switches. A shard that switches sends a marker to every other
before anything else, and one that gets a marker switches at once, as in Chandy and Lamport's snapshots. A second roll call ends the change.

The markers are 62,500 small letters for 250 shards, which the full load sends in about 30 ms, and four million for 2,000. Cuts avoid that cost with stamps. A table changes rarely,
and markers need no third round to end the stamping, and no rule for splits.

## Where the value lives

It is part of each shard's state, so snapshots, copies, splits and backups carry it with no new file. Shards on one node share the bytes and the decoded object. The price is that every shard's journal and
snapshots hold it, which is why a table may have only 1 MiB. Larger ones would need files that are named by their hash, as modules are.

A backup whose cut falls within a switch takes its cut again, because a restore mixes shards.

## Deploys

A deploy's check waits while a table changes, and a change waits while shard 0 is between a deploy's steps. A value can still be set just after the check. If the new module cannot
read that without loss, the bytes are kept, and `ctx.table` throws until the table is set again. Processes then park, and none computes with a wrong value.
