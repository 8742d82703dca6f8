# A reply or refusal was dropped before its client had it, and the client was not told

Models testing the gateway and the clients found four ways. In each, an input was acknowledged as if its handler had not answered.

| Trigger | Cause | Fix, from protocol 8 |
|---|---|---|
| The process exits soon after, and the client repeats or the gateway fetches a large reply | An exit dropped the kept replies | They stay for their usual time |
| Many small replies follow large ones in a batch | Inputs were held back only if the latest reply was large | They are held back while any large one is kept |
| 8 MiB of replies follow a refusal | All shared one room, and the oldest went | Replies, deferred replies and notices each have their own |
| A repeat comes after 15 s or 8 MiB | Nothing recorded that there had been a reply | The highest such number is kept for 10 minutes, and a repeat is told `forgotten` |

Never dropping a notice was the first idea. A producer whose inputs are all refused would then take memory without bound, or be stopped for ten minutes.

**Cost.** A process that has ended keeps its latest reply for ten minutes, and is not packed meanwhile.

**Tests.** `Inputs.RepliesOutliveAnExitForTheirUsualTime`, `Answers.SmallRepliesPushOutNoLargeOneThatTheGatewayMayLack` and `Answers.RepliesPushOutNoRefusalAndARepeatIsToldOfOneThatIsGone` in `tests/runtime`.
