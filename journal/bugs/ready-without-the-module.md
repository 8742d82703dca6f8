# A box that lacked the running module said that it was ready

- **Found by** a model testing a balancer's checks.
- **How it showed.** A box returned from a cut with no room for the module that had been deployed meanwhile. It was `up` and `/v1/ready` was 200, but it took none of 200 inputs.
  Other boxes called eight sound shards stopped on its word, and nothing named the cause.
- **Cause.** Its lanes get a map only once its modules are there, but the box reported itself fit by the map alone.
- **Fix.** A box is not admitted until it has the modules of its newest map. One that is already up and lacks them for 3 s counts as having a stuck disk, so it sends clients away and is taken down.
  An alert names the module and the error, and the box asks for the file again every 2 s. It used to wait for its slow round of all modules.
- **Test.** `BoxWithoutModule.StaysOutAndIsNamedUntilItCanKeepIt`.
