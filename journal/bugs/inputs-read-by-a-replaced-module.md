# A box whose map lagged read inputs by a module that had been replaced

- **Found by** models testing the gateway and deploys.
- **How it showed.** A deploy returned while one box's disk stalled. That box then saved `{"to":1}` with the old meaning of 1, which closed a switch in place of opening it, and gave 400 for a new field.
- **Cause.** A gateway learns of a deploy from the map, which it gets once its own disk has it. Shards took the old message and converted it by name.
- **Fix.** From protocol 8 on, an input that a gateway has converted names the module that read it. A shard that runs another does not apply it, and the client is told to send it again. A gateway's own refusal goes by way of the shard too, and counts only if that module still runs. Tables, consumers' filters and a scan's fields ask shard 0 in the same way. It costs 9 bytes for each such input before compression, and a round trip for each invalid one.
- **Test.** `ReadByAModule.ThatTheShardDoesNotRunAnInputIsNeitherAppliedNorRefused`.

Letting a deploy wait for every box was weighed first. It would rest on clocks for a box that is paused, and make each deploy in a large cluster wait for seconds.
