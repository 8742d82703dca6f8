# The status was healthy while full disks refused every input

- **Found by** a model that checked the limits which the manual admits.
- **How it showed.** `tandem status` exited 0 while all inputs got 429.
- **Cause.** A shard's health left out room.
- **Fix.** A shard with a full member and fewer than three that have room counts as stopped, and the advice names the disks. This is the rule by which its primary refuses inputs.
- **Test.** `StatusTest.AShardWithoutRoomForInputsHasStopped`.
