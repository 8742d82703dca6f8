# The folders of 0.4.0 were taken for copies

- **Found by** a model testing upgrades, before any release had the bug.
- **How it showed.** A cluster of 0.4.0 was stopped, and started with this version on its own folders. It logged "every box has a copy of its data folder", and record 4 had the id 1799514360547983. The folders of 0.5.0, 0.5.1 and 0.6.0 did not show it.
- **Cause.** A folder without a stamp counts as a copy only from protocol 10 on. The map of 0.4.0 names no protocol, and was read as one of the newest.
- **Fix.** It is read as one of protocol 6. The first coordinator raises that, as it does for the data of 0.5.0.
- **Cost.** Such a cluster now gets a second spare, as one of 0.5.0 does.
- **Test.** `Format/SavedFolders.OpenWhole/format_2`.
