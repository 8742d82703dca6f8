# An ask timed out though its reply had come

**Found by** a model writing an application in TypeScript. A parked process had 200 receipts in its mail, and after a resume was told of 195 timeouts. So was a handler that asked 500 processes at once. Timers also fired before the saved inputs that cancelled them.

**Cause.** A timer that is a second late overtakes a slow process's mail, so that endless mail cannot starve it. That rule took no account of what the mail was.

**Fix.** From protocol 10 on, a timeout waits while its own reply is in the mail, and every timer waits while saved inputs are. The set of those replies follows from the mail, so no format changed.
Letting no timeout overtake would starve a process whose mail never ends. Searching the mail would read the spill at each tick.

**Cost.** Later timers wait behind such a timeout, for as long as the mail before its reply takes.

**Test.** `SlowAsker.HasNoTimeoutForAReplyThatWaitsInItsMail` and `Pressure.ATimerDoesNotOvertakeTheInputsThatAParkedProcessSaved`.
