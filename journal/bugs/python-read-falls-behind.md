# Python's `read` gave one chunk, and not all that had arrived

A model testing the clients and connectors found it. A program that called `read(0)` five times a second had none of ten records after 13 s.

**Cause.** `read1` gives one HTTP chunk at most, and each of the 50 keepalives a second is a chunk.

**Fix.** A read goes on while more has arrived, up to 1 MiB. The first try spun at the end of a response, which an existing test caught.

**Test.** `test_one_read_gives_all_that_has_arrived` in `test_odd_answers.py`.
