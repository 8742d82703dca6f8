# Clients believed a proxy's error as if a box had given it

- **Found by** two models, one testing the client libraries and one testing commands' guards.
- **How it showed.** A balancer answered 404 in plain text for 2 s. Python's `inspect` said that a running process was not running, and a stream ended for good. After a proxy's 502, `tandem token create` had made a token and printed no secret.
- **Cause.** Each client judged an answer by its status alone, and the commands repeated only after 429 and 503.
- **Fix.** In Python, TypeScript and the commands, an error that is not `application/problem+json` counts as a lost connection. The exceptions are 413, 414 and 431, which every repeat would get too, and which make a client send smaller batches.
- **Cost.** A proxy that denies a client for good shows only when its patience runs out, as `unavailable` with the status in the text.
- **Test.** `test_takes_an_error_that_is_no_boxs_for_a_lost_connection` in `tests/python/test_odd_answers.py`, its namesake in `tests/web/retries.test.ts`, and `Connection.TakesAnErrorThatIsNoBoxsForALostOneUnlessItIsAboutTheSize`.
