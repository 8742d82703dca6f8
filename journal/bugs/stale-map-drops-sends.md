# A primary whose map lagged threw away what it sent to a new shard

**Found by** a model testing replication and storage.

**How it showed.** A shard split while one box needed 0.4 s to write each map, and that box took a shard over. Some 40 messages never arrived, and the status was healthy.
If it took over the parent itself, the half that was moving was lost for good.

**Cause.** The node learns of a split from the log, and the lane's routes come from the box's own map. `Channels::send` dropped a send to a shard that the map lacked.
With no channel to hold it, the send counted as confirmed, and every copy trimmed it. A split's seed went the same way.

**Fix.** Such a send waits in its channel, as one to a shard with no known primary does. `Routes` answers `nowhere` for a shard that it lacks, so no caller checks the range.

**Test.** `Splits.APrimaryWhoseMapLagsKeepsWhatItSendsToTheChild`. The simulator had missed the bug because its slow disks were slow for the journal too,
so such a box never led. It can now slow the maps alone.
