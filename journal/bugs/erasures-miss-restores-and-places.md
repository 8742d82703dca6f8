# Erased customers came back from backups, or stayed in a restored cluster's files

- **Found by** three models, which tested the operator's tools, the gateway, and a month of prepaid metering.

| How it showed | Cause | Fix |
|---|---|---|
| The command of 0.6.1 restored an erased process | Only the command reads the ledger | A cluster begins a restore only for a command that says it obeys one |
| An erasure in a held cluster left records in ten journals | A shard counted as restored only from its release | It counts from the hold |
| Running a restore again put an erased state back into every journal | Parts were logged before the shard skipped them, and an empty ledger meant no purge | The gateway first asks whether the shard has the part. The command also repeats the cluster's own erasures, for a shard that was lost meanwhile, and purges |
| A second store's bucket of the same name, a weekly folder and the 33rd night were neither told nor named | The map kept 32 places, by name and by first use | It keeps them by name and URL, and by last use. Each place lists the others, so the 32 lead to all older ones |
| A restored cluster could not tell the older nights | It knew only its source | The source's list leads to them |
| An erasure over HTTP told no backup | Only `tandem erase` can reach them | The next backup tells every place that it reaches, and the answer names them |
| A restore claimed that its ledger was whole beyond an erasure that it lacked | A successor wrote its own time into the first cluster's ledger | Only a cluster's own ledger gets a time |
| A backup whose folder `erasures` was lost restored with only a remark | It looked like one of a release that had no ledger | The list of places shows that it had one, and the restore is refused |
| Another token took an erased process's producer | The ledger had no owners | It has, in entries that earlier releases pass over |
| `tandem erase Account/1` said "Erased" | Nothing looked at the type | The command fails if no module has had the type. Refusing it at the gateway broke `tandem upgrade`, which erases such names on purpose |
| A following backup stored nothing after `tandem rotate` | It read `cluster.json` once | It reads it again after each failed cut |

- **What failed.** A model testing this fix broke its first form in three ways. Deleting old nights hid a backup that was kept, and a restore of Monday knew nothing of Tuesday, so each backup now takes over its predecessor's list and adds itself to it. And a follower waited for another store that was down, so it tells the others in the background.
- **Not chosen.** An alert until every listed place is told would never end for a folder that was deleted, and would need a command to forget one. A longer list in the map would only move the edge.
- **Cost.** The command of 0.7.0 is refused too, since nothing tells it from that of 0.6.1. A backup reads the ledger of every other place once the cluster has erased anything. The first two rows and the owners wait behind protocol 12.
- **Still open.** Two machines' folders with one path count as one place.

**Tests.** `ErasureAndBackups.*`, `BackupThatFollows.ReadsItsClusterFileAgainWhenACutFails`.

## In a bucket that locks its versions

A model reading the code found that `--keep` left every cut listed there. Deleting a folder's versions also deleted their delete markers, which are never locked, and so brought the objects back. Markers now go only after the versions, and any lasting 4xx counts as a lock (`RealBucket.ThatLocksItsVersions*`).
