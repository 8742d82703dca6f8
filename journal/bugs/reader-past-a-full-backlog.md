# A reader that resumed past a full backlog waited for ever, and so did the feeders

- **Found by** a model testing the client libraries.
- **How it showed.** A backup was taken while a consumer was at its quota, and the reader then caught up. After the restore it resumed from its stored id. No record came, and every input got 429.
  No restore is needed: a reader that dies between storing its last records and acknowledging them meets the same.
- **Cause.** Readers acknowledge when they get a record, and a full backlog lets none in until it is acknowledged.
- **Fix.** From protocol 10 on, a stream that opens past all its part's records in a full backlog gets a *prompt*. The part's held processes go on until their next record, and new ones may start until the part has one.
  Taking the stream's position for an acknowledgement would lose records, since libraries resume from what they have seen and not from what is stored. Prompting only after a `reset` would miss the reader that died.
- **Cost.** Each prompt lets each held process add one more event's records. A part gets eight until there is room again, or a reader that polls and never acknowledges would undo the quota.
- **Test.** `ConsumerStreams.OneThatOpensPastAFullBacklogGetsARecordToAcknowledge` and the two that follow it.
