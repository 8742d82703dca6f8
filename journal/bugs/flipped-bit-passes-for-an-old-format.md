# A flipped bit made a disk pass for one of 0.4.0

- **Found by** a model testing blackouts.
- **How it showed.** Both copies of the map were damaged on one disk, and one more bit turned format 3 into 2 in the first header of a journal file. The host exited and advised `tandem migrate`. After a blackout the other four boxes waited for it. `faults.guild_faults` drew such bits about once in 150 runs.
- **Cause.** `is_of_0_4` believed a header whose checksum it had not tested. It is asked whenever a folder has no map, and at the first start after an upgrade, where one bit was enough.
- **Fix.** It reads the whole first block, and believes only an intact one (`read_first_header`). The other readers of headers already did.
- **Cost.** The check reads one block of each file in place of one page. A real file of 0.4.0 whose first block is damaged is no longer recognised by that file, but still by the map and the other files.
- **Test.** `OldData.AHeaderSaysThatAFileIsOldOnlyIfItsChecksumAgrees`.
