# A deploy passed, and then parked a process on an input that it had retired

- **Found by** a model testing the scheduler.
- **How it showed.** An old client went on sending an input that the new module no longer accepts, to a process with handlers of 40 ms. About one deploy in seven exited with 0 and left that process parked.
- **Cause.** A shard keeps a deploy's check true until the switch, but did so only for states. An input that joined the mail after the check was tried against the running module alone. Inputs at parked processes and in held clusters had the same window.
- **Fix.** From protocol 12 on, an input that would be kept is tried against each coming module, by the check's own code. If one could not take it whole, it waits at its gateway, and gets the new module's answer after the switch.
- **Cost.** A conversion on trial for each kept input while a deploy is under way.

**Test.** `AfterTheCheck.AnInputThatTheModuleRetiresJoinsNoMail`.
