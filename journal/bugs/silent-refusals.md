# Some refusals reached nobody

- **Found by** a model that tried a restore as an operator would, and by one testing TypeScript processes.
- **How it showed.** A held cluster saved an admin's top-up, which was to call off a disconnection. Its handler refused it at the release, and nothing said so. Inputs that were saved at a parked process had the same fate, and so had a timer's message that no `receive` waited for.
- **Cause.** A refusal goes to the input's client or to the sending process. A client that was acknowledged long before has no reason to ask again, and a timer, an exit or a service is no sender at all.
- **Fix.** Each such refusal leaves a line in the log of the process that refused it. An input that was only queued has none, since its client still waits for the answer.
- **Cost.** The log is part of the state, so this needs protocol 12.

**Tests.** `Answers.OnlyARefusalThatNobodyHearsGoesIntoTheLog`, and the deploy in `tests/typescript/receiving.test.ts`.
