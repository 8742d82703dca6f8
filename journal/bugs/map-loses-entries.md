# A map lost entries when a deploy changed its order

**Found by** a model testing deploys. Keys were made case-insensitive, and `{"A7f3":9000,"a7f3":40}` became `{"A7f3":40}`.

**Cause.** Loading overwrites an equal key, and no description shows an order.

**Fix.** What has been loaded is saved again, and the entries of each field are counted. This also covers keys that `--drop` or `SavedAs` makes equal.
Failing the load itself would have refused clients' inputs that repeat an item of a set.

**Test.** `ChangedState.AMapLosesEntriesToANewOrderOnlyOnRequest`.
