# An export broke off though its reader never paused

- **Found by** a model testing the operator's tools.
- **How it showed.** A reader of 150 lines a second got 26,000 of 100,000, and then "the client has stopped reading".
- **Cause.** Only a new page counted as progress, and the scan had handed over 16 pages at once. The reader needed more than 45 s for those.
- **Fix.** The scan looks each second at how many bytes the client's machine has acknowledged, and keeps its cut while that changes. A connection that is sending its last bytes had the same mistake, with 60 s, and has the same cure.
  That passed its test, and the export still broke off: the command read 4 MiB at once, and then nothing for a minute. It now reads 64 KiB at a time.
- **Rejected.** Fewer or smaller pages would only lower the pace at which it breaks.
- **Test.** `SlowScan.EndsWholeIfItsClientNeverStopsReading`, which reads as the command does.
