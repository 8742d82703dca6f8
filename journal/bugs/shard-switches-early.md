# A returned message switched a shard before the others were prepared

**Found by** a model testing deploys. With one lossy box, a deploy that added a handler for `Undelivered` lost some of the new module's messages, or
parked their receivers.

**Cause.** Any letter that only the prepared module accepts was taken as proof that its sender had switched. But the node makes an `Undelivered` under
any module.

**Fix.** From protocol 8 on, a returned message switches nothing.

**Test.** `ChangedMessage.AReturnedMessageDoesNotSwitchAShardEarly`.
