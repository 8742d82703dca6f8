# After a restore, a group's long job held up every deadline

- **Found by** a model testing the core.
- **How it showed.** A process with a log line had a message on its way at a backup's cut. After the restore it gave its own group a long job, and another group's deadline had not fired after 20 s.
- **Cause.** A restore gives the letters that were on their way back to their author, and then loads its record. Both steps counted them in `unsent_leaving`, which so never returned to zero. A copy that was loaded from a snapshot had the right count.
- **Fix.** Loading a record counts from zero. The deadline was then 0.3 s late, as without the letter.
- **Test.** `Restore.LeavesAGroupsLongJobHoldingUpNoOtherDeadlineThoughALetterWasOnItsWay`.
