# Valid inputs got 400 during a rollback

- **Found by** models testing deploys and the clients.
- **How it showed.** While an added field was rolled back, inputs that never had it were refused for that field. The MQTT bridge dropped those readings.
- **Cause.** Until a deploy left the map, a gateway filled in defaults by the old module. A shard that had switched refused the field that was filled in.
- **Fix.** From protocol 8 on, during a deploy both modules read each input, and the shard takes the reading of the one that it runs. So a plain deploy costs clients no retry.
- **Test.** `Catalog.DuringARollbackReadsAnInputByBothModules` and `ReadByAModule.AndByTheNextAnInputMeansWhatTheRunningOneSays`.
