# `tandem inputs` left out an acknowledged input

**Found by** a model testing backups and erasures.

**How it showed.** An input got 404, and another was saved under its number. Only the first was listed.

**Cause.** The list dropped every later request with the same process, producer and number as a repeat.

**Fix.** A repeat must have the same message too. The journal does not say which of two was applied, so both are listed.

**Test.** `Journals.GiveEveryEventThroughASplitAndEveryInputThatANumberWasTriedOn`.
