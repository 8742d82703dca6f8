# The steps to keep a majority that was wrongly named as gone failed

- **Found by** a model testing recovery.
- **How it showed.** `box add` with the former cluster's file said that the folder holds no box's configuration.
- **Cause.** `recover` retired the named boxes' files, and `box remove` in the former cluster then retired those of the new one. Two clusters shared one set of files.
- **Fix.** The named boxes' files are kept as `NAME.toml.former`. A command that is given `cluster.json.former` reads and writes only such files, and `tandem up` starts none of them.
  `recover` also passes over names that are removed already, since the manual says to run it again. The status drops the alert of a lost shard once none is lost.
- **Test.** `NamedAsGone.AMajorityThatRanOnKeepsItsClusterAndTheRestAreANewOneThatIsHeld`.
