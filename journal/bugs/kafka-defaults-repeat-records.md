# Two defaults of the Kafka bridges repeated records

## A change of `--to` applied the topic again

- **Found by** a model doing a utility's job from the manual, which did warn of it. An account got 1,000 cents for 500.
- **Cause.** The default name has `--to` in it, and a new name begins at the oldest record.
- **Fix.** A new default name refuses to start if another name has given that topic to the same type of process. Any `--name` shows that the operator has chosen.
  The first bridge notes a hash of its name in the position `kafka:TOPIC:TYPE`. Bridges of 0.7.0 left none, so the list of producers is searched too, once, if the token may see it. That also gives the old name for the message.
- **Not chosen.** To leave `--to` out of the default name would make two bridges that feed different types share one position, and each would miss records.
- **Cost.** A second bridge from one topic to one type needs `--name` at its first start.
- **Open.** Tokens with different prefixes have separate positions, so a narrow token does not see another's note.

**Test.** `KafkaIn.RefusesToBeginAgainUnderAnotherDefaultName`.

## `kafka out` took a forgotten group for a first start

- **Found by** a model listing the unsafe defaults.
- **Cause.** Its place lay only in a group's offset, which Kafka forgets after 7 idle days. Records that a killed bridge had committed and not acknowledged were then written again, with only a line in the log.
- **Fix.** A writer sets a position in the cluster before it writes, and clears it after a stop in good order. If the mark is set, the group is gone and records wait, the bridge stops until it is given `--accept-repeats`.
- **Not chosen.** A flag for the first start would break every existing command line, and would stay in the service's file for good. The topic itself cannot tell, since it expires as the group does.
- **A wrong guess.** That a note which was just committed can always be read. librdkafka's mock keeps none, and a bridge on it stopped at its first restart. So the mark is set only once the note has been read back.
- **A second one.** That a cluster which gives records also raises positions. A model testing the fix found the bridge waiting for the release of a held cluster. It now gives the mark 3 s, writes, and tries again every 30 s (`KafkaWriters.OfAHeldCluster*`).
- **Cost.** One position for each part, and two requests at each start.
- **Open.** A token that is limited to a consumer may not use positions. The mark is of one part, so it is missed if the number of parts changes during the same 7 days.

**Test.** `KafkaWriters.WhoseGroupIsForgottenStopOnlyIfTheyCouldRepeatRecords`.
