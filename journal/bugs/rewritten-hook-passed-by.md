# A rewritten hook passed for a spent one

**Found by** a model testing the fixes to deploys.

**How it showed.** Each version called its hook's struct `Previous`. The new one had a miscopied type, so it did not run, yet the deploy exited 0.

**Cause.** [An earlier fix](sound-deploy-refused.md) took a hook for spent if the names of its struct and fields were unchanged.

**Fix.** The types must agree too, at every depth. Only enumerators may differ, and the structs and variants that the hook shares with the new state or message.
That first fix still passed a hook that was rewritten in nothing but those. They may now differ only where the module can have changed them without anyone touching the hook:
the enum or struct must be shared in both versions. And a changed hook that looks like the running state or message counts as new (`module/schema/spent_hooks.cpp`).

**Cost.** A spent hook whose enum is stored nowhere else is refused once that enum changes. Delete the hook, or pass it by with `--drop`.
A hook whose struct has not changed at all is still taken for spent, whatever its body does.

**Test.** `Precautions.AHookWithASpentOnesNamesAndOtherTypesIsNew`, `AHookWhoseOwnEnumHasChangedIsNew` and `AHookThatHasComeToShareAStructIsNew`.
