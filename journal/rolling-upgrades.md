# Upgrading box by box

## The problem

Every upgrade so far stopped all processes. A roll from 0.3.0 to 0.4.0 stopped everything, since a link opened only between equal formats.

## Options

| Option | Verdict |
|---|---|
| Each frame carries its length, and a box skips what it does not know | Not built. It costs a byte or two for each frame, on the path of every message, and skipping is rarely right: a backup that skips an event diverges |
| Each link agrees on a version, and uses the newest that both ends have | Not built. Frames are relayed and entries are shared by four members, so the other end of a link is often not the reader |
| **One protocol for the whole cluster, in the map and in each log** | Built. Nothing new is sent, stored or replayed until every box can read it, so going back needs no conversion |

The price is that a new program gains nothing from its new frames until `tandem upgrade`, and keeps the old frames for at least one release. We meant to delete them after that one, but 0.5.1 still had those of 0.4.0. The old rules of replay stay for as long as old journals must open.

## Why a box that goes back cannot slip in

A host's program is recorded in the same swap of the map as its incarnation, and the upgrade is a swap too. If the old program's start comes first, the upgrade is refused.
If the upgrade comes first, the coordinator does not admit that box, and its host stops with the reason. It can still read the map, because new fields go at the end.

A primary logs the protocol, since its backups may get the map at other times than it does.

## The first change to go through it

In protocol 6 every shard logged the whole list of splits in each round, so a round's bytes grew with the square of the number of shards. In protocol 7 it logs only the new ones,
in an event that the older program cannot read. Two of every seven simulated seeds are founded on protocol 6, and most of them are asked to upgrade among their faults.
All simulated boxes run the same code, so replay refuses the event in a log that has not reached protocol 7. `tests/upgrade` splits shards with the real older program among their members, and again after the upgrade.
