# The answer of a service that had just been retired did not reach its asker

- **Found by** a model testing the fixes to deploys.
- **How it showed.** While an attempt was under way, the operator removed the service and deployed a module without it. The service paid. The process got `Undelivered` in place of the receipt, and so nothing unless it had a handler for that.
- **Cause.** A gateway read an answer only as the running module declares it for that service.
- **Fix.** If that module lacks the service, the gateway takes the reply's name from the latest module that had it, and reads the answer as the message of that name which the asker accepts now. It needs no new protocol.
- **Cost.** None. A process that no longer accepts the reply still gets `Undelivered`, which says that the service succeeded.
- **Test.** `Services.ThatAreRemovedAndDroppedFromTheModuleStillAnswerTheAttemptsThatHadBegun`.
