# Journal

One file for each key decision: the problem, the options with their numbers, the choice, and the guesses that were
wrong. "Reasoned" means that nothing was built to compare. Figures here are of the commit and the day that they name;
the current ones are in [docs/performance.md](../docs/performance.md).

Start with [output-commit.md](output-commit.md), which explains the idea that the rest builds on.

## Replication

- [What hypervisor-level fault tolerance teaches](output-commit.md)
- [Commit on any three of four](any-three-of-four.md)
- [Commit on every member, with the map kept outside](commit-on-every-member.md)
- [During repair, run on and hold only the acknowledgements](repair-holds-acknowledgements.md)
- [The host logs and gates; nodes only execute](host-logs-and-gates.md)
- [Shards share a log, and each process has one output](shards-and-outputs.md)
- [A send is numbered by its entry, and an entry's letters to one shard travel together](send-numbers.md)
- [Probe before resending, and hold frames from the future](probes-not-timeouts.md)
- [After a blackout, wait for every disk](recovery-from-disks.md)
- [Copying state without holding up the lane](copying-state.md)
- [Loading a restarted box in pieces](loading-in-pieces.md)
- [Placement: a few rings, and a home for each shard](placement.md)
- [Splitting shards](splitting-shards.md)
- [Upgrading box by box](rolling-upgrades.md)

## Finding faults

- [Telling a busy box from a dead one](busy-or-dead.md)
- [The delays of a real fleet, in the simulator](fleet-delays.md)
- [Finding a dead box in 180 ms without condemning a slow one](detection.md)
- [Patience: failing over only where it helps](patience.md)
- [A box that loses packets is known by TCP's count](lossy-boxes.md)
- [A repair that crawls is given to two other boxes](slow-copies.md)
- [Links between lanes](links.md)
- [What a failover must not depend on](surroundings.md)
- [Timers after the clocks step back](clock-steps.md)

## The map and etcd

- [etcd holds the map](etcd-for-the-map.md)
- [A seat never restarts](etcd-seats.md)
- [No window after a heal or in a drain](etcd-over-the-links.md)
- [Founding etcd afresh](refounding-etcd.md)
- [An operator's change is confirmed from three disks](confirming-changes.md)
- [Boxes named as gone that are only cut off](naming-boxes-as-gone.md)
- [When every founder loses its disk](lost-disks.md)
- [Replacing keys](replacing-keys.md)

## Disks and backups

- [How the journal reaches the disk](journal-writes.md)
- [Trimming the journal, saving snapshots and reading both back](trimming-and-reading.md)
- [Snapshots that cost what changed](increments.md)
- [Knowing that a journal has lost its tail](lost-tails.md)
- [Noticing disks from different moments](old-disks.md)
- [Backlogs spill to a file that is only a cache](spilling.md)
- [One consistent cut](cuts.md)
- [Backups and restores](backups.md)
- [Erasing a process, and keeping the past for replays](erasing.md)
- [A position names its history](eras.md)

## Running users' code

- [Native modules and determinism](native-modules.md)
- [Sealing a module's memory](sealed-modules.md)
- [A node runs a checked copy of its module, and asks for one that it lacks](module-files.md)
- [An ask is a timer, and a deferred reply is fetched](asks-and-deferred-replies.md)
- [Broadcasts and deadlines are letters for a range](roll-calls.md)
- [Shared tables](shared-tables.md)
- [Field encoding](field-encoding.md)
- [One byte an event finds a copy that differs](digests.md)
- [What a process does, and in which entry, depends on no other handler](isolation.md)
- [A handler's fault costs its own process](one-process-pays.md)
- [A step that gets its node killed](killed-nodes.md)
- [Back pressure is by process, and is part of the state](back-pressure.md)
- [Idle processes rest as bytes, and a dropped shard's heap goes back](idle-processes.md)
- [What is kept of a process that has ended](what-has-ended.md)

## Deploys

- [A deploy belongs to the map, not to the gateway that began it](deploy-protocol.md)
- [A shard converts states at once and messages on delivery](switching-code.md)
- [A deploy is checked before the map hears of it](deploys-that-lose-nothing.md)
- [Enumerators are matched by name, and the compiler supplies the names](enumerators-by-name.md)
- [Variants, dates, libraries' types and time zones](fields-and-zones.md)

## Clients and operators

- [How the C++ client numbers and retries](client-numbering.md)
- [Telling a repeat from a different input](reused-numbers.md)
- [Replies, keys and records are kept for a time, within bounds](kept-replies.md)
- [The gateway resends, and keeps each producer's inputs in order](gateway-retries.md)
- [Turning inputs away at the gateway](overload-at-the-door.md)
- [Streams buffer nothing in the gateway](output-streams.md)
- [Many readers on one connection](many-readers.md)
- [Durable consumers: one short position for all shards](durable-consumers.md)
- [Leaving a dead gateway](leaving-a-dead-gateway.md)
- [A client on a full link](slow-links.md)
- [Tokens on a box that is behind, and sessions in a browser](tokens-and-sessions.md)
- [Figures that stay true when the cluster stops](true-figures.md)
- [The TypeScript client and the dashboard](web-client-and-dashboard.md)
- [One history, also of the times when nothing could be written](the-clusters-history.md)
- [The Python client, its bridges, and typed scans](python-client.md)
- [One program, and how it keeps a local cluster in hand](command-line.md)

## Speed and scale

- [What the benchmark measures, and how](benchmark-design.md)
- [The baseline, and what changed since](baseline.md)
- [The figures of 0.2.0 to 0.4.0](figures-before-0.5.0.md)
- [Paying for the fourth member](the-fourth-members-cost.md)
- [The first long runs with four members](first-long-runs.md)
- [Five million messages a second](five-million.md)
- [What a node needs for one event, and what it takes](lean-nodes.md)
- [The cost of an event is cache misses, and then pages](event-path.md)
- [Wake-ups, packets and the beat](wake-ups-and-the-beat.md)
- [What each client interface costs](client-interfaces.md)
- [Relays in a large cluster](relays.md)
- [On separate machines](separate-machines.md)
- [What would break at 4,000 boxes](four-thousand-boxes.md)
- [Beside the peers](peers.md)
- [Trade-offs, measured both ways](trade-offs.md)

## Checking

- [What Tandem assumes of others](assumptions.md)
- [The Spin model](model.md)
- [What the simulator found](simulator.md)
- [Restating the stories for any three of four](restating-the-stories.md)
- [Real faults, judged from the clients' record](real-faults.md)
- [Containment, tried on real boxes](containment.md)
- [Checking the tests that changed for 0.5.0](checking-the-changed-tests.md)
- [The last check of 0.5.0](checking-0.5.0.md)
- [The faults of 0.4.0, and the tests that show them closed](faults-of-0.4.0.md)
