# Opening old data without the old rules

**Problem.** The runtime had 243 branches for releases before 0.6.1, and every event passed several. They could not simply go, because data that any release stored must open whole, and an upgraded cluster still used them.
`tandem upgrade` changed only the map. A review started the four saved clusters of `tests/formats` with 0.6.1, upgraded them and waited 65 s. All 48 copies still began from a state before protocol 10, and twelve from format 2.

| Option (reasoned, but for the last) | Why not |
|---|---|
| Keep the rules | They grew from 99 branches in 0.5.1 to 165 in 0.6.0 and 243 in 0.6.1 |
| Convert each folder offline | One disk cannot tell which of its last entries were committed, and the converter would be the old runtime anyway |
| A release 0.6.2 with a command that saves new bases | Every user would roll twice |
| Back up with the old release, and restore | It works, and stays possible. But it makes a new cluster, with new tokens and a new history for readers |
| **Let 0.6.1 do it, by erasures** | Chosen. An erasure already makes each copy save a base and purge its earlier log, and boxes that are away do so when they return |

So `tandem upgrade --prepare` erases one unused name for each founding shard, and `tandem migrate` does the same around a 0.6.1 that is installed with this version. That program is built from its commit, unchanged. It is 15 MB without debug information,
and took 25 s to build, with the tests' modules, from a compiler's cache that had seen the release.

## Telling an old folder

The map cannot tell, since nothing in it records when the protocol was raised, or which release founded the cluster. Nor can the journal: every term opens with the cluster's protocol, whatever the snapshot before it has.
So the host reads each snapshot's tables, with no module, and looks for a first entry where a shard has no snapshot (`tools/cli/migration/old_data.cpp`). That reads the whole folder, so it is skipped once the box's own map shows that it has run this program.

What it does not cover: a box with nothing old may still be sent an old snapshot or log by a box of 0.6.1 that was never prepared. The runtime then refuses to load it, and names the command.

## Boxes that cannot talk

`migrate` runs on every box, and no box may stop its host while another still needs three members. The commands have no channel but the API of 0.6.1.

| Idea | Why not |
|---|---|
| Each box runs `--prepare`, and leaves | The first to leave strands those whose own erasures came later |
| Flags in the map, such as tokens | Nobody could remove the last one |
| A port of their own | It would need a new hole in every firewall |
| One named box leads | It may be the one that is down, or run a plain host |
| **Decide by the map's erasures** | Chosen. Boxes with old data give the orders in turn, half a second apart, unless every shard has had an erasure since they started. Each leaves two seconds after all that it hears have finished |

A box whose folder needs nothing gives no orders, so a cluster that needs nothing keeps its past for replays. It cannot know about the others, and stays ten seconds. No answer depends on these times: each box examines its folder again after its host has stopped,
and one that was left behind waits until the others' hosts run.

At first a box that had left still counted as heard for a second, with no figures, and so as unfinished. Each departure then restarted the others' two seconds. Remembering who has finished took the test with six boxes from 28–36 s to 23–26 s.

## A box that is down

My first tests had four boxes and then five, with one down before the stop, and both waited for it. That is no fault of the migration: after a full stop, etcd is founded without a box only if that box and two forgetful disks cannot be a majority. That takes six boxes.

0.6.1 raises protocol 8 or less by itself, but refuses to raise 9 while any box last ran 0.6.0, even one that is down. So `migrate` writes into its own stored map that every box has 0.6.1.
The coordinator corrects that for any box that runs, and an old program that starts later exits. With an operator's own etcd the map there counts, so I expect the migration to wait until the box is migrated or removed. That was not run.

## What it costs

One run each, on a machine whose 32 cores were all busy with other work. The real 0.6.0 founded six boxes, and ran 10,000 processes of 16 KiB, which made 1.1 GB of folders.

| Step | Result |
|---|---|
| `migrate` on five boxes, with the sixth down since 0.6.0 | 11.0 to 11.3 s. An export of all 9,400 meters had the same checksum before and after |
| `migrate` on the sixth, beside the others' hosts | 5.9 s |
| `upgrade --prepare` under 4,000 messages a second | 12.5 s. The benchmark passed its checks, and its longest wait was 284 ms |

It has not been measured at full size.

## The next release

Each release that deletes rules adds a link: 0.8.0 must install both 0.6.1 and 0.7.0, and `migrate` must run them in turn. Today the one commit in `tests/upgrade/previous` serves both the roll and the migration.

So that clusters which keep up never need that, `tandem upgrade` now makes the same erasures after it has raised the protocol to 11. The map records the version of that upgrade. A second run therefore finishes an interrupted one, and does nothing after a whole one.
A mechanism of its own would spare the open cuts and the past, but needs a new figure from every lane and a new state in `Replica`, for something that happens once a release.
