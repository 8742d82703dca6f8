# A deploy parked processes for replying

**Found by** a model testing the runtime.

**How it showed.** A deploy with `--drop Total` took away a question and the handler for its reply. 109 of 300 meters parked, though their code was unchanged.

**Cause.** `ctx.reply` judged the asker by the replier's module, though the question had come from another.

**Fix.** From protocol 10 on, a reply is discarded if only an earlier module's asker accepted it. Looking at the latest deploy's drops would be too little, since a deferred reply can come two deploys later.
The reverse had the same flaw: a reply that only the prepared module accepts is now sent, since its asker's shard has switched first.

**Test.** `RepliesAcrossASwitch.*`.
