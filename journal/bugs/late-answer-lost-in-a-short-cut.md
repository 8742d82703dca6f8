# A service's late answer was lost if its shard was out of reach for ten seconds

- **Found by** a model testing services.
- **How it showed.** Twenty asks timed out, and the calling box was cut off from the others for 15 s as the payments were answered. No box died, and none of the twenty processes got its `Late` reply. The manual allows three minutes.
- **Cause.** A gateway gives up any request to a shard after ten seconds. It then dropped the answer and relied on the shard to hand the call out again, which a shard does only while the ask is open.
- **The same mistake elsewhere.** It also dropped the answer if the shard ran a module that had not yet reached the calling box.
- **Fix.** The gateway offers the answer again until three minutes after the call was handed out, and waits that long for the module. It does so even if another box has taken over the calls.
  The shard already told a repeated answer from a late one, so no frame or replay changes. Until `tandem upgrade` it [takes late answers for one minute only](slow-late-answer-is-dropped.md).
- **Cost.** The answers stay in the gateway's memory meanwhile. Those that wait for a module count among the calls at once, so a box that lacks the module makes no further calls once it holds that many.
- **Tests.** `ServiceCalls.ALateAnswerArrivesOnceThoughTheCallingBoxIsCutOffForLongWhileShardsSplit` and `AnswersOfServices.*`.
