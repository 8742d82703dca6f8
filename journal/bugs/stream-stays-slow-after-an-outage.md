# A stream that had come through an outage stayed slow to leave a silent box

- **Found by** a model testing the client libraries.
- **How it showed.** After an outage of 30 s and 20 healthy seconds, a Python stream left a silent box after 1.6 s and not 0.07 s.
- **Cause.** A request's waits grow with the failures before it, and a stream kept them for life. TypeScript did the same with its limit on silence.
- **Fix.** Both go back to the usual waits at the stream's first event.
- **Test.** `test_a_stream_that_flows_again_has_its_usual_waits` in `tests/python/test_odd_answers.py`.
