# `kafka in` lost the refusal of a record that had waited at a parked process

- **Found by** a model testing the connectors.
- **How it showed.** After `resume`, the handler refused the record. It was in no topic and in no log, and the bridge ran on.
- **Cause.** The bridge took every `saved` for final, also one with `parked`.
- **Fix.** It keeps such a record's line, repeats it each second until the handler has had it, and treats that answer as any other. The position stays before the record, so a bridge that starts meanwhile finds it again. Other records flow on.
- **What else was weighed.** Holding the partition would let one parked process stop all others. Reporting each such record as `perhaps:` would fill the topic for bad records with good ones.
- **What failed.** A model testing this fix found that `resume --skip` and `kill` stopped the bridge, since a dropped input is answered as refused. And after an erasure, which forgets the answers, the bridge copied the erased records as `perhaps:`.
  A dropped record now counts as done, and a forgotten answer is only logged.
- **Cost.** Each such refusal is fetched from Kafka again, which held up its partition for about 0.4 s with the mock. One repeat a second for each parked process with records, and their lines in memory. A bridge that starts reads again from the first of them, and stops at a gap if Kafka has deleted it.
- **Still open.** If a process has been parked for over 10 minutes, a bridge that starts repeats records whose answers are forgotten. Of another process that had refused one, it copied 500 applied records as `perhaps:`.
- **Test.** `KafkaRefusals.AreReportedOfRecordsThatWaitedAtAParkedProcess` and `AreNotMadeOfRecordsThatAnOperatorHasDropped`.
