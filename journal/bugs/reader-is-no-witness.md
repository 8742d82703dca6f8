# A client that had seen more only in a stream was not turned away after every disk went back

- **Found by** a model that tried the limits which the manual admits.
- **How it showed.** A running Python client saw a total of 101 in a stream, and after the disks went back read 1. A reader that resumed from the plain id 2 got another history's record 3, with no `reset`.
- **Cause.** Only an answer's headers had the mark of the history, and a stream has those once. A plain id is only a number.
- **Fix.** A stream whose request has `Tandem-History` puts a higher mark into its events, before the record that it covers. The Python and TypeScript clients send the header, and keep those marks. It is by request so that no other reader's stream changes.
  A reader that keeps only a plain id has [a fix of its own](plain-reader-after-copied-folders.md).
- **Test.** `Consumers.AStreamTellsTheHistoryOfItsRecordsToAReaderThatKeepsOne`, and the tests of the history that a stream has told in `tests/python/test_odd_answers.py` and `tests/web/retries.test.ts`.
