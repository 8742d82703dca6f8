# What 0.6.1 gives back of the promises

A model compared the manuals of 0.5.1 and 0.6.0, and listed 26 places where a promise had been weakened. This is how each stands. The README has a row for each that is called open.

| What 0.6.0 had given up | Now |
|---|---|
| A seventeenth broadcast, 300 slow inputs or a cold producer's deletion stops a shard | Restored, but for a broadcast whose copies exceed 256 MiB |
| `erase` waits for a box that is down but answers | Restored |
| The status calls unknown shards stopped | Restored |
| A cluster whose full disks refuse every input is healthy | Restored |
| Two clients can both set a table at one version | Restored |
| A large output holds up its shard | In part: a long transcript is cut short, and a burst needs two copies and not four. Open on narrower links |
| A stopped shard holds up consumers; a removed box's key is valid; a shard waits for a copy | A removed box's key gets no map and signs no session, though clients still trust it. A new cluster's files have no admin token. The last is a known issue again |
| A message made after a deploy's check parks its receiver; a restored process does what was called off | The first is refused in most cases. The second is open |
| A proxy delays a command; a cut-off box takes a revoked token | The token is refused. A proxy that leaves no sign is open |
| The MQTT bridge drops commands | In part. Open for devices that do not confirm |
| Old numbers, disks that all go back, a majority named as gone, ended names | The first two are known issues again. Copied folders are noticed, and `recover` refuses a majority that answers through an operator's etcd |
| A copy from just before a blackout passes for a sound disk | Open |
| An unnamed call after a restore | Open, after [an attempt](bugs/unnamed-call-after-a-restore.md) |
| Five on waits: among 41 million processes, among 400 boxes, on a slow disk, in a backup, and in floods | Open. Nothing was tried |
| Eight prices of a design: clients of 0.4.0, three members of five, a blackout's waits, parking at 0.125 s, expiring producers, the size of disks, idle processes in listings, and the benchmark's headline | Unchanged |
