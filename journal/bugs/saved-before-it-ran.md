# An input that waited as mail was answered a bare `saved`

Four models found it apart, testing the runtime, the gateway, the clients and a history of requests. With no fault, an input was `saved` without its reply, or although its handler then refused it, and the next read lacked it.

**Cause.** An input joined the mail of any process that had some and was not paced, as after a resume or when a pace was lifted. It was acknowledged there and then. Only a parked process said so in the answer.

**Fix.** From protocol 8 only a parked process keeps inputs as mail. Any other runs the input at once, ahead of waiting messages, with which it has no promised order. While a resumed process still has inputs in its mail,
a new input gets Busy, and a repeat with no reply kept gets Withheld, so the gateway asks again. No new input joins that mail, so the wait ends even if the messages never do.
Answering Busy behind any mail would have starved such a process.

An input that `--skip` or `kill` dropped had the same fault: its repeat read as applied. It now leaves a refusal, and a kill no longer drops the earlier refusals.

**Cost.** After a resume with a long backlog, clients get 429 until the kept inputs have run.

**Tests.** `Answers.AnInputOvertakesWaitingMessages`, `NoneIsAcknowledgedWhileAResumedProcessHasInputsToRun` and `ARepeatOfAnInputThatAnOperatorDroppedIsRefused` in `tests/runtime`.
