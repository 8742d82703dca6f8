# Plain ids fell if another history ran while a restored cluster was held

- **Found by** a model testing the operator's tools.
- **How it showed.** During the hold, a recovery or a second restore gave a device one command. After `release` the device took none of five.
- **Cause.** The ids jumped to the time of the loading.
- **Fix.** From protocol 10 on they jump again at the release. The shard then ends its subscriptions with a reminder, so that each gateway subscribes again at once and learns of the new offset.
- **Cost.** [A restore's note](second-restore-with-an-earlier-clock.md) is older than its cluster's ids by the length of the hold. It now leaves room for 12 days of that.
- **Test.** `Restore.PlainIdsPassThoseOfAHistoryThatRanDuringTheHold`.
