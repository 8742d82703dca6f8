# The repeat of an erasure got another answer

- **Found by** a model testing the core.
- **How it showed.** A running process was erased under one key, and then under another. The repeat of the first said `"was_running":false`.
- **Cause.** `was_running` is whether the erasure's key has a reply. An erasure empties the replies of those of its process's keys that have no digest, and an erasure's key had none.
- **Fix.** From protocol 10 on it has one, as a kill's has. A later erasure then replaces its reply with a notice, and leaves an empty one empty.
- **Cost.** The notice's few bytes, for a day.
- **Not covered.** An erasure from before `tandem upgrade`, whose key lasts a day.
- **Test.** `KeyedErasure.GetsItsFirstAnswerAfterOtherErasures`.
