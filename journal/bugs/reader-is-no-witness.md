# A client that had seen more only in a stream was not turned away after every disk went back

- **Found by** a model that tried the limits which the manual admits.
- **How it showed.** A running Python client saw a total of 101 in a stream, and after the disks went back read 1. A reader that resumed from the plain id 2 got another history's record 3, with no `reset`.
- **Cause.** Only an answer's headers had the mark of the history, and a stream has those once. A plain id is only a number.
- **Fix.** A stream whose request has `Tandem-History` puts a higher mark into its events, before the record that it covers. The Python and TypeScript clients send the header, and keep those marks. It is by request so that no other reader's stream changes.
- **Still open: a reader that keeps only a plain id.** After the disks go back, the cluster is bit for bit one that had a blackout at that moment, and its reader's request is that of a reader who saw its own record 2. So no rule can reset the one and spare the other,
  unless ids jump at every blackout, or every reader is reset after one. The manual promises that a plain id is the record's number until a restore or a recovery, and that a blackout is no new history, and programs rely on both.
  A reader with `?eras=true`, as all the libraries are, is reset.
- **Test.** `Consumers.AStreamTellsTheHistoryOfItsRecordsToAReaderThatKeepsOne`, and the tests of the history that a stream has told in `tests/python/test_odd_answers.py` and `tests/web/retries.test.ts`.
  `KnownBugPlainReader.IsResetAfterEveryDiskWentBack` shows what is open.
