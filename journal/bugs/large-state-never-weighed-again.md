# A state of over 16 MiB kept its old size in listings

- **Found by** a model testing the dashboard.
- **How it showed.** A process of 50 MB was listed at 20 MB, behind one of 30 MB.
- **Cause.** A listing by memory weighs 16 MiB of changed states, so a larger one never fitted.
- **Fix.** Each such listing also weighs one of those in each shard, chosen by the position in the log.
- **Cost.** The shard waits while that state is saved, as it does for `inspect`.
- **Test.** `ProcessFigures.AStateTooLargeForAListingsBudgetIsStillWeighedAgain`.
