# A Park hit another event than the one that had failed

**Found by** a model testing the core, and by the simulator's seed 13008361. It was new in 0.6.1. Sound processes parked with another's reason, and in the seed a skip then dropped an acknowledged input.
In another run one throw had four of five copies given up, and stopped the shard for 19 s.

**Cause.** A Park named only an entry and a step's number. An entry that has failed has no transcript, so each further run decides afresh what it has time for.
A Tick that ended sooner gave the numbers of its remaining backlogs to the inputs behind it. An input that was turned away gave its number to its process's mail.

**Fix.** Backlogs that are left out use up their numbers. From protocol 10 on, a Park's number also has a hash of the process and the event, so it fits no other. If a run does not come to that event, it fails later and gets its own Park.

| In the hash | Why |
|---|---|
| An input's producer and number | The count of the process's events was tried first. That differs with where a Tick ends, so one input failed twice |
| For a message, the count of events, and its bytes if it may have been mail | Two messages can be alike, and inputs overtake mail |
| Only the type of a timer's message, or of one from the process's group | It may differ in every run, and the shard would then fail for ever |

**A wrong guess.** To spare sound events, the hash was first made after the failure. A handler that smashes the heap had by then written over its name and message, so no Park fitted, and the shard failed for ever. A test of containment caught that.

**Cost.** One hash of the process's name for each event, and one of the message for mail.

**Tests.** `OutOfTime.AParkHitsOnlyTheEventThatFailed` and `OutOfTime.AnEventBehindATickFailsAtOneStepWhereverTheTickEnds`.
