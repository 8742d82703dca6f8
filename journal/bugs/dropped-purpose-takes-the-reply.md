# Dropping the purpose of an ask discarded its reply too

**Found by** a model testing deploys. After `--drop ForAudit`, a reply that had a plain handler never came.

**Cause.** Delivery gave up once the purpose could not be converted.

**Fix.** The ask ends, and the reply goes to its plain handler, or counts as late if it has none.

**Test.** `ChangedMessage.AReplyOutlastsThePurposeOfItsAsk`.
