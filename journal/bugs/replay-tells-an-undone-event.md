# A replay told of an event that never happened

**Found by** a model testing the operator's tools. A primary was cut off, answered an input with 503, and died. A replay of its disk showed that input, a reply, a record and a total of 1,005. The total had always been 5.

**Cause.** The tool followed a log to its last entry. No disk said how far its log was committed: the high-water mark moves only when 256 KiB leave memory, and a restart loads by it.

**Fix.** Each lane keeps the file `commit-marks`, with the last committed position of each unbroken part of each shard's log. An event is certain once its entry and its transcript lie within a mark or a snapshot.
A replay labels the rest with a line `uncertain`, in its last line and on standard error. `tandem inputs` labels such inputs too, and lists one that was sent again where it was committed.

| Not chosen | Why |
|---|---|
| Hiding the uncertain end | It has the crash that people come to see |
| Exit status 1 for it | The log of a busy or killed box nearly always has such an end, and so has every folder of 0.6.0. Scripts that work would fail at random |
| Syncing the marks | The journal's writes would queue behind it. A lost mark only makes a replay less sure |

**Cost.** While a lane commits, it writes a small file into the page cache 20 times a second. The tools wait up to a second for a mark that covers the log's end. 0.6.0 ignores the file.

**Test.** `Replay.AnEventIsUncertainUntilItAndItsTranscriptAreKnownToBeCommitted`, `Journals.LabelAnInputThatIsNotKnownToBeCommitted`.
