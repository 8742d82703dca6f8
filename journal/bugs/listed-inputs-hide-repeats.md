# `tandem inputs` listed old payments as new

- **Found by** a model that ran a prepaid utility from the manual.
- **How it showed.** A program started its file again after `--since`, and rows that had been applied before were listed with no mark. A top-up that was refused, and saved once its account was open, was listed before the opening.
- **Cause.** A journal has requests and not outcomes. The command compared only those after `--since`, and listed each at its first copy.
- **Fix.** It reads the earlier entries too, and marks an input that it finds there with `sent_before`. One that came again behind other inputs gets `sent_again`, with that time.
- **Not chosen.** Leaving such inputs out would lose one whose earlier copy was refused. The log's transcripts say which were, but by the number of a run, which only executing the entry gives.
- **Cost.** The command reads the whole journal, and keeps eight bytes for each earlier input. A copy in a part that has been trimmed is not found.

**Test.** `Journals.MarkAnInputThatMayCountAtAnotherTime`.
