# A cut that claimed petabytes hung a restore, and a far time overflowed a lease

- **Found by** the fuzz targets. Both need a wrong value under a right checksum.
- **Cause.** A restore planned every copy before it fetched a pack. A subscription's lease was extended with a plain sum.
- **Fix.** A cut of over a thousand packs is first compared with the store's listing. The lease's time is bounded before it is extended. The fuzz target no longer passes such cuts over.
- **Cost.** One more listing for each such cut.
- **Tests.** `SeriesOfCuts.ThatClaimsTerabytesIsRefusedBeforeItsCopiesArePlanned` and `Subscriptions.ALeaseFromAFarTimeDoesNotOverflow`.
