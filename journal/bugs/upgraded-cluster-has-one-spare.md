# An upgraded cluster kept its one spare

- **Found by** a model that checked the limits which the manual admits.
- **How it showed.** A cluster from before 0.6.0 had four members for each shard, so two deaths made acknowledgements [wait for a whole copy](acknowledgements-wait-for-a-copy.md).
- **Cause.** One spare was the most before 0.6.0, and the second was left to a step in the manual.
- **Fix.** The move to protocol 10 turns one spare into two, whether `tandem upgrade` makes it or a cluster opens old data. None stays none.
- **Cost.** The map does not say whether one spare was chosen under 0.6.0, unless `--backups 1` was too. Such a cluster gets a fifth member for each shard, at the pace of moves, until `tandem spares 1` is run again.
- **Test.** `Upgrades.GiveAClusterWithOneSpareASecondOnlyOnce`.
