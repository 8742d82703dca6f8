# A service's secret stayed on every disk after it was sealed

- **Found by** a model testing upgrades.
- **How it showed.** 15 s after `tandem upgrade`, `map.1` of every box had the header in the clear.
- **Cause.** The map's journal overwrites two files in turn, and sealing wrote one. A shorter map also left the end of a longer one.
- **Fix.** A map with more sealed headers than the last goes to both files. Each write zeroes what is left of the map that it replaces.
- **Rejected.** Writing every map twice would slow each failover.
- **Cost.** One more sync when headers are sealed, and after a start with such headers.
- **Tests.** `ServiceSecrets.LeaveNoMapFromBeforeTheirSealing` and `MapJournalTest.AShorterMapLeavesNothingOfTheOneThatItOverwrites`.
