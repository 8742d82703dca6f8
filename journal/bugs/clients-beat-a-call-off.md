# A client's input ran ahead of the operator's call-off

- **Found by** a model that ran a prepaid utility from the manual.
- **How it showed.** A head end was given the restored `cluster.json`, which has the admin's token. The held cluster saved its reading, which ran before the operator's top-up and disconnected a customer.
- **Cause.** A held cluster went by the token's role alone.
- **Fix.** The gateway lets a program's inputs wait for the release, unless the program sets `even_if_held`. It knows a program by the binary protocol, by a library's `Accept` header, by a producer that expires, or by a line with `after`. `tandem send` and plain HTTP are as before, since the manual calls things off with those.
- **Cost.** A program that calls things off through a library must set the option. Libraries of 0.7.0 cannot, and their HTTP inputs with keys are still saved.

**Test.** `CallingOff.ReachesEveryProcessBeforeItsTimerFires`.
