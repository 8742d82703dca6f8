# A `kafka out` with `--part` exited where it should have stood by

- **Found by** a model that ran two bridges for one part, on Apache's broker.
- **How it showed.** The fenced bridge exited with 1 after 4 s of a trickle of records, saying that its stream had fallen behind. So did one that was frozen and replaced. Nothing was lost, but the part had no spare bridge. Without `--part` both stood by.
- **Cause.** Shards keep records for an open stream of the whole, but not for that of a part. That ends with 409 when another reader's acknowledgement overtakes it, and the bridge took every refusal for final.
- **Fix.** A bridge that stands by opens its stream again. One that thinks itself the writer first tries a commit. A successor fences before it acknowledges, so the commit fails and the bridge stands by. If it succeeds, the other reader is no bridge and has taken records from the topic, so the bridge still exits.
- **Test.** `KafkaWriters.WhoseStreamIsLeftBehindStandByIfTheyAreFencedAndOtherwiseEnd`. A first test with a real cluster passed without the fix, since on a crowded machine no acknowledgement was quick enough.
