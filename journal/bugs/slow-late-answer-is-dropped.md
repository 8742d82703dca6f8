# A service's answer was dropped if it took over a minute

- **Found by** a model that listed the limits which the manual admits.
- **How it showed.** An ask timed out, and its payment succeeded more than a minute after the attempt began. The process got no `Late` reply, though no box had failed.
- **Cause.** A shard tells a late answer from a repeated one by the answers of the last minute, and drops what it cannot tell. But an attempt may take two minutes.
- **Fix.** From protocol 10 on it remembers three minutes. The queue notes how far it has forgotten, or an answer that was dropped just before the upgrade could be delivered again.
- **Cost.** Three times as many remembered answers, each of a name and about 12 bytes.
- **Still open: the calling box dies during the attempt.** Only that box's connection could get the answer. To get it again means to post the call again, and if the first attempt never arrived, that makes a payment which the process has given up.
  That was built: a shard handed a call out once more after its timeout if its attempt had not been answered. The process then got its `Late` reply. But a service whose first attempt had failed got a second one after the timeout,
  and under random faults one process had 20 late replies for 19 timeouts. It was taken out.
  No rule can serve both cases. The boxes that are left hold the same bytes whether the first attempt paid or not, and the only question that a service takes is the call itself.
 `ServiceCalls.AnAnswerThatTakesAsLongAsAnAttemptMayIsLateOnce`. `ServiceCalls.ATimeoutSaysThatAPaymentMayHaveBeenMade*` shows what the process is told when the answer is lost, and `ServiceCalls.OneThatHasTimedOutIsNotMadeAgainWhenTheCallingBoxDies` its twin.
