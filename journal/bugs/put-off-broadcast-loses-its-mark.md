# After a deploy, an input overtook a broadcast, which then started an ended process

**Found by** a model testing the core.

**Showed as** inputs that ran with the old price. Their meters exited, and the broadcast started them again with empty states. The broadcast had come between a deploy's check and its switch.

**Cause.** Only waiting mail was marked as a broadcast. One that was about to run became a plain message, and went back into the mail as that when it was put off or failed.

**Fix.** From protocol 10 on a broadcast keeps its mark throughout.

**Test.** `Lives.ABroadcastThatWasPutOffStillComesBeforeALaterInput`.
