# `kafka in` lost the refusal of a record that had waited at a parked process

- **Found by** a model testing the connectors.
- **How it showed.** After `resume`, the handler refused the record. It was in no topic and in no log, and the bridge ran on.
- **Cause.** The bridge took every `saved` for final, also one with `parked`.
- **Fix.** It keeps such a record's line, repeats it each second until the handler has had it, and treats that answer as any other. The position stays before the record, so a bridge that starts meanwhile finds it again. Other records flow on.
- **What else was weighed.** Holding the partition would let one parked process stop all others. Reporting each such record as `perhaps:` would fill the topic for bad records with good ones.
- **What failed.** A model testing this fix found that `resume --skip` and `kill` stopped the bridge, since a dropped input is answered as refused. And after an erasure, which forgets the answers, the bridge copied the erased records as `perhaps:`.
  A dropped record now counts as done, and a forgotten answer is only logged.
- **Cost.** Each such refusal is fetched from Kafka again, which held up its partition for about 0.4 s with the mock. One repeat a second for each parked process with records, and their lines in memory. A bridge that starts reads again from the first of them, and stops at a gap if Kafka has deleted it.
- **What the fix broke.** If a process had been parked for over 10 minutes, a bridge that started repeated records whose answers were forgotten. Of another process that had refused one, it copied 500 applied records as `perhaps:`.
- **Fix of that.** While the position is held back, the bridge marks each process whose refusal it has copied, with a blank of that number from the producer `NAME:PARTITION:copied`. A bridge that is told `perhaps_refused` looks up the mark, and copies only records beyond it.
  One further position for the whole partition would be simpler. But it cannot say which records still waited, so it would hide the refusals of a process that was resumed while no bridge ran.
- **Its cost.** Each such process keeps one more producer's number, and a bridge that starts asks once for each. A bridge that is killed within a second of a copy has not marked it. If the next starts over 10 minutes later, it copies that process's records since the mark before as `perhaps:`.
- **Test.** `KafkaRefusals.AreReportedOfRecordsThatWaitedAtAParkedProcess`, `AreNotMadeOfRecordsThatAnOperatorHasDropped` and `ThatWereCopiedAndThenForgottenCastNoDoubtOnRecordsBehindAParkedProcess`.
  The two `KafkaRefusals.AreMarkedBy*` end a bridge between a copy and its mark, with SIGTERM and as by a kill.
