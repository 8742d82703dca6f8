# A rewritten hook passed for a spent one

**Found by** a model testing the fixes to deploys.

**How it showed.** Each version called its hook's struct `Previous`. The new one had a miscopied type, so it did not run, yet the deploy exited 0.

**Cause.** [An earlier fix](sound-deploy-refused.md) took a hook for spent if the names of its struct and fields were unchanged.

**Fix.** The types must agree too, at every depth. Only enumerators may differ, and the structs and variants that the hook shares with the new state or message.
So a hook that is rewritten in nothing but those still passes for spent.

**Test.** `Precautions.AHookWithASpentOnesNamesAndOtherTypesIsNew`.
