# A replay showed a reply that no client got

**Found by** a model testing the operator's tools. A handler used an address. `replay --at` just after it exited 0, with a reply and a state that no copy ever had.

**Cause.** The tool showed the reply of its own run, and stopped before the digest that would have exposed the difference, which is logged 100 ms later.

**Fix.** Replies, refusals of inputs and records come from the transcript, and a line `differs` says if the handler now makes others.
Before its last line, the tool runs on in silence until the process's last event has been compared. If the log ends first, or another process has already differed, it says that the state is not checked.

**Test.** `Replay.ShowsTheReplyThatTheClientGotWhateverTheHandlerNowMakes`, `Replay.AStateIsCheckedAgainstTheDigestsThatFollowTheTimeAskedFor`.
