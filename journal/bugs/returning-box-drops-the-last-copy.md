# A replaced box that returns deletes the last copy of a shard

Open. A model testing recoveries ran seven boxes with no spares. Two died and were replaced in their shards, and four more were then lost. The first two were started with their disks, and `tandem recover` left 26 of 100 processes.
If the one survivor restarted with them, it left 73. Both came in every run.

The cause is read in the code, and was not traced. A lane drops the files of each shard that its map no longer gives it (`Lane::place_shards`). That is right while the shard's members live, since three of them have all that this copy had. Here they had died meanwhile, and the map that the survivor passed on did not say so.
With the survivor restarted too, nobody has a current map to pass on, and the files stay.

No cure was built. A lane could keep such files until it has heard from the shard's primary. They would then have to count for erasures, for the journal's trimming and for a later return to the shard, and the find came too late to prove all three.
`KnownBugLastCopy.*` shows it on real boxes. In the simulator the files outlasted the box's return, so they may go only when the recovery's map comes.
