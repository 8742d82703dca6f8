# The historian let records go that a cascaded standby lacked

- **Found by** a model testing the examples.
- **How it showed.** A standby followed another, and was away for a moment. The primary and the first standby were then lost. The promoted database lacked two rows, which Tandem had dropped.
- **Cause.** The historian asked only the primary, which knows nothing of its standbys' followers.
- **Fix.** It asks every host of its connection string the same question, each in a thread, so that a host that is down holds up no write.
- **Cost.** One more connection to each host. A standby that the string does not name is not asked, so its followers are still unseen.

**Test.** `test_waits_for_a_standby_that_follows_another`.
