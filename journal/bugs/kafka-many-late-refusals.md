# `kafka in` stood for many minutes when a resumed process refused many records

- **Found by** a model testing [the fix for waiting records](kafka-refusal-after-parking.md). No release had it.
- **How it showed.** After a resume, the refusals reached `--refused-to` at 5 to 35 a second, and the partition waited meanwhile.
- **Cause.** The bridge fetched each record from Kafka, and wrote its copy, before it turned to the next.
- **Fix.** It gathers the answers first, and then copies together all refused records that one fetch brings. With the mock, 30,000 held up the partition for 26 s on a busy machine.
- **Test.** `KafkaRefusals.OfManyWaitingRecordsAreCopiedTogether`.
