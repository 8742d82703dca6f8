# A deeply nested reply hung the Python client

A model testing the clients and connectors found it. `ask` outlasted both its patience and `close()`.

**Cause.** `RecursionError` from the parser killed the sender's thread.

**Fix.** The call fails at once as `unknown`, and names the recursion limit.

**Test.** `test_an_ask_whose_reply_is_out_of_reach_is_unknown` in `test_odd_answers.py`.
