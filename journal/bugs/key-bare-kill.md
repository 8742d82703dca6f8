# An input with the key `bare kill` was taken for a repeat

**Found by** a model testing guards. After a kill without a key, that input got `duplicate` and was not applied.

**Cause.** Such a kill leaves a mark among the process's keys. Its id is the one that 0.4.0 gave to the key `bare kill`, and a shard still looks for each key under that id too.

**Fix.** The gateway does not send the old id for the three texts that marks have. Moving the marks would have needed the new protocol, and left the existing ones for a day.

**Test.** `GivenUp.TheMarkOfAKillWithoutAKeyIsNoInputsKey`.
