# A box called shards stopped that it knew nothing of

- **Found by** a model running 400 machines, and a model testing the dashboard.
- **How it showed.** A box that was cut off, had just restarted or had been removed said that every shard had stopped, while all served. The removed one advised `tandem recover`.
- **Cause.** The status had no word for a shard that it could not judge. A box that was late with its figures counted as dead.
- **Fix.** Such shards count as `unknown`, in the status and the metrics. The cluster is still not called healthy. A removed box says that it was removed, and is not in touch.
- **Rejected.** Gathering the figures through the coordinator does not help a box that is cut off.
- **Cost.** A script that waits for `stopped` at a box that is out of touch must look at `in_touch`, as the packaged alerts do.
- **Tests.** `StatusTest.ABoxThatIsOutOfTouchCallsNoShardStopped`, `BoxesThatAreOnlyLateWithTheirFiguresStopNoShard` and `ARemovedBoxSaysSoAndAdvisesNoRecovery`. The run on 400 machines was not repeated.
