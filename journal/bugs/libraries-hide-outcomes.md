# The libraries hid a failure, an era or a value's type

- **Found by** models that reviewed the defaults, and that tested the Java and TypeScript clients.

| How it showed | Cause | Fix |
|---|---|---|
| In Java, a failed `sendAsync` whose future was dropped went unnoticed, and a program that ended without `close` lost its open inputs | Only the future told, and every thread was a daemon | `close` throws the failures of futures that nobody has asked or attached anything to. One thread that is no daemon lives while a future is incomplete |
| With 300 deferred asks open, a Java client's `send` to an idle process took 11 s | Asks beyond the 256 with a thread of their own took the three threads that sends need | Those go in ordinary batches, and ask again for their replies, as TypeScript's do. A queue of their own would have held up quick asks instead |
| A client that has lost count, as on a machine put back to a snapshot, took `duplicate` for its own input if the shard could not compare the two | It believed any such answer within the numbers that it had sent, counting the same batch | It believes one only for a number that it had sent before. Otherwise the input is `unknown` |
| A TypeScript reader stored its last record as JSON, resumed from that after a restore, and got no `reset` | `era` was hidden from copies, so that records would print alike | It is a plain field |
| A `double` of 1.8e18 reached TypeScript as a `bigint` | The shortest spelling of such a value can be its digits alone | The cluster writes it with `.0` |

**Cost.** A Java program that looks at a failed future only after `close` now gets an exception there, and must call `flush` and look first. If a proxy repeats a batch unknown to the client, and the shard has taken over 2,048 inputs meanwhile, those inputs are `unknown` and not saved.

**Tests.** `OddAnswersTest` in Java, the conformance case `DoubtsAnUncomparedRepeatOfWhatItHasNeverSent`, `client.test.ts` and `Json.ADoubleBeyondTheExactIntegers*`.
