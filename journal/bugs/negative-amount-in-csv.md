# A negative amount was exported as text that a spreadsheet does not add up

**Found by** a model testing the needs of a site. A credit that was saved as text came out as `'-5.25`.

**Cause.** All text that begins with `-` was defused as a formula.

**Fix.** Text that is wholly a number is left alone.

**Test.** `Scan.GivesChosenFieldsWithinATokensReachAndTextThatStaysText`.
