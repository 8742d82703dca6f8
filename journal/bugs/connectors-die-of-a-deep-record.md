# One record stopped `kafka out` and the historian for good

- **Found by** a model testing the connectors.
- **How it showed.** A handler emitted 600 nested structs. Both programs then died at every start.
- **Cause.** A record that the gateway cannot write as JSON has `null` as its type, which both took for a string.
- **Fix.** They log such a record, and pass it on with no type and no body. From protocol 10 on, [no such record is emitted](record-too-deep-to-read.md).
- **Test.** `KafkaOut.PassesOnARecordThatIsTooDeepForJson`.
