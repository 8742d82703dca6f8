# `kafka out` wrote records twice if Kafka stalled as it started

- **Found by** a model that looked for tests which a slow machine could fail.
- **How it showed.** With one fetch delayed by 6 s, a bridge wrote again the record that its predecessor had not acknowledged.
- **Cause.** [The search for such records](kafka-out-repeats-after-a-kill.md) gave up after 5 s. That limit is for a long topic, but it also ended a search that had been sent nothing.
- **Fix.** A bridge that starts reads again, for up to a minute, if time ran out before Kafka had sent 10 MB.
- **What else was weighed.** One longer reading would delay a stop, and would let a bridge that stands by take over just as an outage ends. With no limit, one partition that cannot be read would stop all writing.
- **Cost.** The first write can wait a minute if a partition has no leader, or is long and comes at under 2 MB a second. A longer outage can still repeat records.
- **What that missed.** A model testing this fix saw repeats if the broker itself answered `REQUEST_TIMED_OUT` or `NETWORK_EXCEPTION`, or if the bridge was frozen for a second during the stall. Those answers now count as a stall, and a bridge that was frozen waits it out too.
- **Test.** `KafkaWrites.AreNotRepeatedThoughKafkaStallsWhileTheNextBridgeLooksForThem` and `AreNotRepeatedThoughFetchesFailWhileTheNextBridgeLooksForThemAndIsFrozen`.
