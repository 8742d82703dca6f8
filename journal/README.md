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
- [Opening the data of any release, while speaking only two protocols](opening-old-data.md)
- [Records and replies are logged before they leave](transcripts.md)
- [Long transcripts](long-transcripts.md)
- [Three members execute, and two spares only log](spares.md)
- [Three sites](sites.md)
- [A sick box stands aside by itself](standing-aside.md)
- [Splitting in place](splitting-in-place.md)
- [Thin channels](thin-channels.md)
- [A deposed primary keeps its state](deposed-primaries.md)
- [Waking spares without slowing readings](waking-spares.md)
- [The live code keeps two protocols](old-rules.md)
- [Opening protocol 12 after work that had assumed an open protocol 11](protocol-12.md)
- [Opening old data without the old rules](migration.md)
- [Repair takes what readings leave](pacing-repair.md)
- [Work follows room](work-follows-room.md)
- [Passing a slow member after a site's loss](sixth-member.md)
- [Allowances follow the node's own time](allowances-by-time.md)
- [One order of work in a box](order-of-work.md)
- [Full links: a window of time at the gateway](full-links.md)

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
- [Suspecting rightly](suspecting.md)

## The map and etcd

- [etcd holds the map](etcd-for-the-map.md)
- [A seat never restarts](etcd-seats.md)
- [No window after a heal or in a drain](etcd-over-the-links.md)
- [Founding etcd afresh](refounding-etcd.md)
- [An operator's change is confirmed from three disks](confirming-changes.md)
- [Boxes named as gone that are only cut off](naming-boxes-as-gone.md)
- [When every founder loses its disk](lost-disks.md)
- [Replacing keys](replacing-keys.md)
- [An operator's etcd in trouble](an-operators-etcd-in-trouble.md)

## Disks and backups

- [How the journal reaches the disk](journal-writes.md)
- [Trimming the journal, saving snapshots and reading both back](trimming-and-reading.md)
- [Snapshots that cost what changed](increments.md)
- [Knowing that a journal has lost its tail](lost-tails.md)
- [One sync for a commit, and why it takes two](one-sync.md)
- [A restarted host's memory and journal](restart-memory.md)
- [Noticing disks from different moments](old-disks.md)
- [Backlogs spill to a file that is only a cache](spilling.md)
- [One consistent cut](cuts.md)
- [Backups and restores](backups.md)
- [What a backup keeps, and why it made clients wait](backups-without-a-pause.md)
- [Erasing a process, and keeping the past for replays](erasing.md)
- [A position names its history](eras.md)
- [Clients as witnesses of a history that has gone back](clients-as-witnesses.md)
- [Plain ids follow the clock after a restore](plain-ids.md)
- [A shard that a recovery has set back](set-back-shards.md)
- [Backups that follow](following-backups.md)
- [One list of branches](branches.md)
- [The ledger of erasures guards every way in](guarded-erasures.md)
- [Encrypted backups](encrypted-backups.md)

## Running users' code

- [Native modules and determinism](native-modules.md)
- [Sealing a module's memory](sealed-modules.md)
- [A node runs a checked copy of its module, and asks for one that it lacks](module-files.md)
- [An ask is a timer, and a deferred reply is fetched](asks-and-deferred-replies.md)
- [Broadcasts and deadlines are letters for a range](roll-calls.md)
- [Shared tables](shared-tables.md)
- [Field encoding](field-encoding.md)
- [TypeScript: an engine that is rewound before each event](typescript.md)
- [Calls to outside services](services.md)
- [Two bytes an event find a copy that differs](digests.md)
- [What a process does, and in which entry, depends on no other handler](isolation.md)
- [A handler's fault costs its own process](one-process-pays.md)
- [A step that gets its node killed](killed-nodes.md)
- [Back pressure is by process, and is part of the state](back-pressure.md)
- [Idle processes rest as bytes, and a dropped shard's heap goes back](idle-processes.md)
- [One form for a process, and processes on disk](cold-processes.md)
- [Keeping few records](few-records.md)
- [Bounding slow handlers by time](slow-handlers.md)
- [Storms take the time that a node has to spare](storms.md)
- [Noticing what a TypeScript handler would forget](typescript-forgetting.md)
- [What is kept of a process that has ended](what-has-ended.md)
- [An input reaches its handler whole, or is refused](inputs-arrive-whole.md)
- [TypeScript's objects have a real identity](shared-objects.md)
- [One scheduler in place of the rules for slow handlers](one-scheduler.md)
- [Idempotency keys lie on disk, and follow their processes](idempotency-keys.md)
- [A process that has ended is buried](ended-processes.md)
- [Steering handlers that wait](waiting-handlers.md)

## Deploys

- [A deploy belongs to the map, not to the gateway that began it](deploy-protocol.md)
- [A shard converts states at once and messages on delivery](switching-code.md)
- [A deploy is checked before the map hears of it](deploys-that-lose-nothing.md)
- [A deploy is checked and switched in slices](deploys-in-slices.md)
- [Enumerators are matched by name, and the compiler supplies the names](enumerators-by-name.md)
- [Variants, dates, libraries' types and time zones](fields-and-zones.md)

## Clients and operators

- [How the C++ client numbers and retries](client-numbering.md)
- [Telling a repeat from a different input](reused-numbers.md)
- [Replies, keys and records are kept for a time, within bounds](kept-replies.md)
- [The gateway resends, and keeps each producer's inputs in order](gateway-retries.md)
- [Turning inputs away at the gateway](overload-at-the-door.md)
- [Credit in place of refusals](credits.md)
- [A flood of slow processes stalls some clients](held-backlogs.md)
- [The full load falls behind on one machine, and not on another](falling-behind.md)
- [A full disk pushes back](full-disks.md)
- [Kafka: offsets as numbers, and a position in every shard](kafka.md)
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
- [A command needs its client's consent to a version](consent-to-a-version.md)
- [A consumer's stream opens past the acknowledgement](consumers-that-skip.md)
- [Ending the first token, and sessions](ending-access.md)
- [Healthy needs fresh proof](healthy-needs-fresh-proof.md)
- [The historian keeps nothing in its session](historian-at-large-sites.md)
- [The MQTT bridge no longer takes the broker's word](mqtt-from-end-to-end.md)
- [Telling of overload and outages](telling-of-overload.md)
- [A shard never answers as if it knew what it has forgotten](what-is-forgotten.md)
- [When a revocation is confirmed](revoking-everywhere.md)
- [Keys in the client libraries](keys-in-libraries.md)
- [Every numbered input has an owner, and an old repeat needs its sender's word](owners.md)
- [The safe way is the default](safe-defaults.md)
- [Kafka: a pinned library, and Apache's own broker in the tests](kafka-library-and-broker.md)
- [Kafka: fencing the writer with transactions](kafka-fencing.md)
- [Kafka: knowing that an offset still means the same record](kafka-same-log.md)
- [Kafka: refusals that the cluster keeps](kafka-kept-refusals.md)
- [Tokens' priorities and rates](token-shares.md)
- [Handshakes in a crowd](handshakes-in-a-crowd.md)
- [A Java client, and one suite for four libraries](java-and-conformance.md)
- [Avro, and topics that grow](avro.md)
- [Queries that run in the shards](queries.md)
- [Single sign-on](single-sign-on.md)
- [Kubernetes](kubernetes.md)

## Speed and scale

- [What the benchmark measures, and how](benchmark-design.md)
- [The baseline, and what changed since](baseline.md)
- [The figures of 0.2.0 to 0.4.0](figures-before-0.5.0.md)
- [The figures of 0.5.0, and of 0.6.0 in the making](figures-before-0.6.0.md)
- [The figures of 0.6.0](figures-of-0.6.0.md)
- [Measuring 0.6.0 on one machine](measuring-0.6.0.md)
- [Measuring 0.7.0 beside 0.6.1 and the peers](measuring-0.7.0.md)
- [Paying for the fourth member](the-fourth-members-cost.md)
- [The first long runs with four members](first-long-runs.md)
- [Five million messages a second](five-million.md)
- [What a node needs for one event, and what it takes](lean-nodes.md)
- [The cost of an event is cache misses, and then pages](event-path.md)
- [Wake-ups, packets and the beat](wake-ups-and-the-beat.md)
- [Choosing the beat](choosing-the-beat.md)
- [The flat loop](the-flat-loop.md)
- [A build with a profile and link-time optimization](tuned-build.md)
- [What a packet costs a lane](cost-of-a-packet.md)
- [What a box costs when it has little to do](fixed-costs.md)
- [Four hundred boxes on one machine](four-hundred-on-one-machine.md)
- [What each client interface costs](client-interfaces.md)
- [Relays in a large cluster](relays.md)
- [On separate machines](separate-machines.md)
- [Version 0.6.0 on many machines](many-machines.md)
- [What would break at 4,000 boxes](four-thousand-boxes.md)
- [Beside the peers](peers.md)
- [Trade-offs, measured both ways](trade-offs.md)
- [The national load](national-load.md)
- [Winning back the wait](the-wait.md)
- [What stands between 0.6.0 and its targets for speed](what-stands-in-the-way.md)
- [What the fixes of 0.6.1 cost](cost-of-the-fixes-of-0.6.1.md)
- [Where the time goes on 24 machines](where-the-time-goes.md)
- [Each box counts its own work, and one table shows where the time goes](counting-work.md)
- [A benchmark with the trouble of real machines](rough-machines.md)
- [A compact form for entries and frames](compact-form.md)
- [A small process runs in its record](flat-records.md)
- [A quiet process's record is folded](folded-records.md)
- [What spares' snapshots cost the links](spares-snapshots.md)
- [One beat between distant zones](one-beat.md)
- [A primary renews its term without a pause](renewing-a-term.md)
- [What an input costs outside the nodes](cost-of-an-input.md)
- [Memory that a storm touches for the first time](fresh-memory.md)
- [The cluster's shape at full size](the-clusters-shape.md)
- [Bundles, and what else made a lane cheaper](bundles.md)
- [Fetching in bursts, and settling at once](fetching-in-bursts.md)
- [A shard that has only timers](idle-shards.md)
- [Slow commits must cost their own time, and no throughput](slow-commits.md)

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
- [Marking what affects a replay](recorded-logs.md)
- [The gate: one pool, and one schedule](the-gate.md)
- [Checking the fixes of 0.6.0](checking-the-fixes-of-0.6.0.md)
- [Checking spares and splits in place](checking-spares-and-splits.md)
- [Checking cold processes](checking-cold-processes.md)
- [Checking sites, batches and sick boxes](checking-sites.md)
- [The last check of 0.6.0](checking-0.6.0.md)
- [Checking the tests that changed for 0.6.1](checking-the-changed-tests-of-0.6.1.md)
- [Checking the fixes of 0.6.1](checking-the-fixes-of-0.6.1.md)
- [What 0.6.1 gives back of the promises](promises-of-0.6.1.md)
- [Checking the changes and the changed tests of 0.7.0](checking-the-changed-tests-of-0.7.0.md)
- [The known issues that had no test](known-issues-of-0.7.0.md)
- [The gate could pass wrongly](the-gate-tells-the-truth.md)
- [Fault scenarios with new seeds, for 0.7.1](fault-runs-of-0.7.1.md)
- [Checking the fixes of 0.7.1](checking-the-fixes-of-0.7.1.md)

## Bugs that 0.5.1 fixes

- [A `recover` that failed kept the cluster from its etcd](bugs/failed-recover-fences.md)
- [A backup could succeed and never be restored](bugs/backup-that-cannot-be-restored.md)
- [A batch's line was applied ahead of the one before it, or after a `reused`](bugs/batch-out-of-order.md)
- [A blackout during the repair of a large shard did not end](bugs/splice-of-a-large-shard-never-ends.md)
- [A box that was off while the others were replaced never rejoined](bugs/stranded-box.md)
- [A box whose map lagged read inputs by a module that had been replaced](bugs/inputs-read-by-a-replaced-module.md)
- [A box whose map lagged sent blank records and left replies out](bugs/records-of-an-unknown-module.md)
- [A broadcast or an `Exited` started a process that had ended, and a watch went unanswered](bugs/mail-outlives-its-life.md)
- [A change made just before a blackout was in no history](bugs/action-missing-after-a-blackout.md)
- [A cleaned temporary folder ended all failovers, and the status said healthy](bugs/cleaned-temporary-folder.md)
- [A client waited for the reply of a life that had ended, or got the reply to another question](bugs/deferred-reply-without-identity.md)
- [A command that was given up landed later, and undid a confirmed one](bugs/given-up-command-lands-later.md)
- [A confirmed change was undone, because a drained box's disk had counted](bugs/drained-disk-counts.md)
- [A consumer's reader got no `reset` after a second restore, or if the consumer was newer than the backup](bugs/consumer-ids-name-no-history.md)
- [A consumer's reader skipped what another acknowledged](bugs/second-reader-skips.md)
- [A deadline overtook earlier messages or never fired, while any process had unsent letters](bugs/roll-call-answer-stays-home.md)
- [A deeply nested reply hung the Python client](bugs/python-deep-reply-hangs.md)
- [A deploy discarded kept output unasked](bugs/rollback-trims-output.md)
- [A deploy into a held cluster could not be taken back](bugs/held-deploy-cannot-be-taken-back.md)
- [A deploy stopped a shard for 30 s and more beside one large state](bugs/large-state-stalls-a-deploy.md)
- [A deploy that renamed a record starved a consumer in silence](bugs/renamed-record-starves-a-consumer.md)
- [A deploy was refused, and ran all the same](bugs/refused-deploy-runs.md)
- [A disk that had gone back in time counted as sound](bugs/old-disk-counts.md)
- [A drain was forgotten if the box stalled](bugs/drain-is-forgotten.md)
- [A handler could change a shared table](bugs/handler-changes-a-table.md)
- [A hook from an integer to an enum ran at every deploy, or never](bugs/hook-from-integer-to-enum.md)
- [A host stopped when it won a claim for a shard that it had just left](bugs/moved-claimant-crashes.md)
- [A host that was refused a folder in use had deleted its etcd](bugs/refused-host-deletes-etcd.md)
- [A map lost entries when a deploy changed its order](bugs/map-loses-entries.md)
- [A move put three of a shard's members in one zone](bugs/three-members-in-a-zone.md)
- [A negative amount was exported as text that a spreadsheet does not add up](bugs/negative-amount-in-csv.md)
- [A number that an enum lacked was accepted if it lay outside -128 to 1,023](bugs/far-number-never-refused.md)
- [A primary whose map lagged threw away what it sent to a new shard](bugs/stale-map-drops-sends.md)
- [A process that started again showed `records: 0`](bugs/records-zero-after-expiry.md)
- [A producer that was named like a hash was told a wrong next number](bugs/producer-named-like-a-hash.md)
- [A reader from before a backup's cut was told `reset`](bugs/false-reset-after-restore.md)
- [A repeat was refused if it wrote a number with an exponent](bugs/number-with-an-exponent.md)
- [A reply or refusal was dropped before its client had it, and the client was not told](bugs/replies-dropped-early.md)
- [A restore after a split lost the replies of keys, and recent exits](bugs/restore-after-a-split-loses-replies.md)
- [A restore that had stalled deployed old code into the live cluster](bugs/stalled-restore-deploys-old-code.md)
- [A returned message switched a shard before the others were prepared](bugs/shard-switches-early.md)
- [A revoked token finished a request that it had begun](bugs/revoked-token-finishes-a-request.md)
- [A rollback past a hook was accepted if the fields had kept their names](bugs/rollback-past-a-hook.md)
- [A rollback went two versions back](bugs/rollback-goes-two-versions-back.md)
- [A scan with mail never ended well while an `Undelivered` waited](bugs/scan-fails-on-undelivered.md)
- [A shard that a recovery emptied ran the first module, and fed no consumer](bugs/emptied-shard-runs-the-first-module.md)
- [A shard was handed to its home box every second, and never got there](bugs/home-box-never-leads.md)
- [A slow process stopped its shard for 9 to 20 s](bugs/slow-process-stops-its-shard.md)
- [A split was chosen twice, differently, and its shard never resumed](bugs/split-chosen-twice.md)
- [A step of the clocks by 30 to 35 s ended prefix streams](bugs/clock-step-ends-prefix-streams.md)
- [A stray index in a handler of many processes stopped every shard](bugs/stray-index-stops-every-shard.md)
- [A stream of many readers said `alive` while one's shard was stopped](bugs/alive-for-a-stopped-reader.md)
- [A stream outlived its consumer's deletion, and in a restored cluster dropped records](bugs/stream-outlives-its-consumer.md)
- [A time in UTC became a local time with no hook](bugs/utc-becomes-local-time.md)
- [A timer could fire after it was cancelled, or in the next life](bugs/input-overtakes-a-parked-timer.md)
- [A token with a prefix saw a message from outside it](bugs/parked-mail-shown-beyond-a-prefix.md)
- [A valid session got 401 from a box that had not heard of its token](bugs/new-session-called-unknown.md)
- [A watcher's new life was not told of a process that had just ended](bugs/new-watcher-not-told.md)
- [After `recover`, a split's child never served](bugs/recover-strands-a-child.md)
- [After a recovery, a feeder refused every input for good](bugs/hold-outlives-recovery.md)
- [After the clocks stepped back, a split stopped the time of the processes that moved](bugs/split-freezes-the-clock.md)
- [Among fewer than five boxes a change was confirmed from two disks](bugs/confirmed-from-two-disks.md)
- [An accepted deploy parked processes later](bugs/accepted-deploy-parks-processes.md)
- [An alarm about numbers that a sender never used fired with sound disks](bugs/numbers-that-were-never-sent.md)
- [An emptied disk counted as sound once it had claimed](bugs/emptied-claimant-counts.md)
- [An erased input stayed in the memory that a host shares with its nodes](bugs/erased-input-in-shared-memory.md)
- [An export that a deploy overtook had two numberings of one enum](bugs/export-mixes-enums.md)
- [An input that got 400 started its process](bugs/refused-input-starts-process.md)
- [An input that waited as mail was answered a bare `saved`](bugs/saved-before-it-ran.md)
- [An input that was answered "not applied" was applied by the gateway's second copy](bugs/refused-but-applied.md)
- [An old timer passed by an upgrade hook](bugs/timer-passes-by-a-hook.md)
- [An outage during a split counted against the processes that moved](bugs/outage-in-a-split-expires-keys.md)
- [An outage of the network counted against kept records, replies and keys](bugs/network-outage-expires-replies.md)
- [Checking a module whose hook crashed stopped the whole cluster](bugs/crashing-hook-stops-the-cluster.md)
- [Connections with no token shut every client out](bugs/connections-with-no-token-shut-clients-out.md)
- [Damage to the last synced blocks passed for a torn write](bugs/damage-passes-for-a-torn-write.md)
- [Deferred replies starved the Python and TypeScript senders](bugs/deferred-replies-starve-senders.md)
- [Deploys timed out with no cause while one box could not write a module](bugs/box-cannot-keep-a-module.md)
- [Dropping the purpose of an ask discarded its reply too](bugs/dropped-purpose-takes-the-reply.md)
- [Every command crashed beside a preloaded library whose look-up had failed](bugs/crash-beside-a-preloaded-library.md)
- [Founders that could write no mark started again empty](bugs/founders-without-a-mark.md)
- [Four kinds of enum changed their meaning in a deploy](bugs/enums-change-their-meaning.md)
- [In a restored cluster an erased process's records stayed on disk](bugs/erasure-misses-restored-shards.md)
- [Kept records changed their meaning once their enum had moved](bugs/record-of-a-moved-enum.md)
- [Large inputs made a host resend without end](bugs/uploads-resent-without-end.md)
- [Many erasures at once stopped the other processes of their shards](bugs/erasures-stall-their-neighbours.md)
- [One box with a bad network stopped the cluster for as long as its fault lasted](bugs/sound-box-stays-out.md)
- [One byte that is not UTF-8 broke the history on every box](bugs/history-broken-by-one-byte.md)
- [One description of types hung a gateway](bugs/description-hangs-a-gateway.md)
- [One finite batch parked two processes on each other for good](bugs/finite-batch-parks-both.md)
- [One refused `follow` stopped a whole C++ client](bugs/refused-reader-ends-connection.md)
- [One request with many readers took gigabytes on four boxes](bugs/many-readers-take-gigabytes.md)
- [Python's `read` gave one chunk, and not all that had arrived](bugs/python-read-falls-behind.md)
- [Slow readers of a state took gigabytes](bugs/slow-readers-of-states.md)
- [The C++ `scan` failed on, or changed, states that `read` gave exactly](bugs/cpp-scan-changes-states.md)
- [The C++ client dropped refusals, threw them from the wrong call, and hung in `flush`](bugs/one-slot-for-client-errors.md)
- [The C++ client passed over a record whose callback threw](bugs/callback-that-throws-loses-record.md)
- [The C++ client said `denied` of an input that was applied](bugs/denied-but-applied.md)
- [The Python and TypeScript clients applied inputs twice, or out of order](bugs/clients-renumber-inputs.md)
- [The TypeScript client changed a whole `number` beyond 2^53](bugs/typescript-long-number-changed.md)
- [The bridge dropped commands to keys that a topic can hold](bugs/bridge-drops-valid-key.md)
- [The bridges of two brokers took each other's commands](bugs/bridges-share-a-consumer.md)
- [The dashboard showed what was no longer so](bugs/dashboard-shows-what-is-no-longer-so.md)
- [The fault scenarios' driver fell behind its own clients](bugs/fault-tests-driver-falls-behind.md)
- [The historian hung for two hours when a machine died](bugs/historian-hangs-on-dead-machine.md)
- [The historian lost records or stalled because of how it started](bugs/historian-start-up.md)
- [The manual understated what a crash of Mosquitto loses](bugs/broker-loses-two-seconds.md)
- [The status said healthy while the operator's etcd refused writes](bugs/full-etcd-looks-healthy.md)
- [The upgrade test did not notice a change of replay](bugs/upgrade-test-missed-a-changed-replay.md)
- [Valid inputs got 400 during a rollback](bugs/valid-inputs-refused-in-a-rollback.md)
- [With an operator's etcd, a host could crash or hang as it started](bugs/start-crash-with-own-etcd.md)
- [`ask` took a reply that was out of reach for no reply](bugs/ask-without-its-reply.md)
- [`box add` and `rotate` broke relative paths in the boxes' files](bugs/saved-paths-turn-absolute.md)
- [`can_lose_zone` ignored etcd's seats](bugs/zone-with-most-seats.md)
- [`init` and `up` overwrote a cluster's keys](bugs/init-overwrites-keys.md)
- [`now()` stayed hours ahead, and nothing said so](bugs/clock-ahead-unreported.md)
- [`now()` went back over a restore](bugs/clock-goes-back-over-a-restore.md)
- [`now()` ran ahead after a backup had stalled](bugs/clock-ahead-after-a-stall.md)
- [`recover` did not warn of a majority if a drained box was listed](bugs/recover-hides-a-majority.md)
- [`recover` started a shard empty though a box that was not named had all of it](bugs/recover-skips-a-former-member.md)
- [`recover` threw away half of a sound shard that was splitting](bugs/recover-drops-a-seed.md)
- [`replay --since` called a running process not running after a split](bugs/replay-since-before-a-split.md)
- [`rotate` could not finish with `client_certificate`](bugs/rotate-with-a-site-certificate.md)
- [`status --wait` passed although a restarted box never came back](bugs/wait-passes-without-the-box.md)
- [`table set` took a value that could not be loaded](bugs/table-that-cannot-be-loaded.md)
- [`tandem inputs` left out an acknowledged input](bugs/inputs-omits-a-saved-input.md)
- [`tandem send` misread an empty key, and a number with a leading zero](bugs/send-misreads-key-and-number.md)
- [`up --detach | head` left no cluster](bugs/up-into-a-closed-pipe.md)
- [`upgrade` was accepted while a drained box had the old program](bugs/upgrade-past-a-drained-box.md)

## Bugs that 0.6.0 fixes

- [A backup went to a local folder named `s3:`, or deleted what a restore was reading](bugs/backup-folder-misused.md)
- [A box was taken down for a stall that had ended](bugs/box-taken-down-for-an-ended-stall.md)
- [A broadcast that began a trial started its receiver again](bugs/event-that-begins-a-trial.md)
- [A burst of inputs waited behind the retries for a pressed process](bugs/burst-waits-behind-a-pressed-process.md)
- [A client could call an applied input refused](bugs/blank-taken-for-a-repeat.md)
- [A command that was given up still landed after a short cut](bugs/given-up-command-after-a-short-cut.md)
- [A different input under an old number was taken for a repeat](bugs/different-input-under-old-number.md)
- [A full backlog after a broadcast stopped the cluster](bugs/holds-grow-with-the-square.md)
- [A handler that failed only on a replay could send twice](bugs/failure-only-on-replay.md)
- [A handler that read unset memory differed between copies](bugs/uninitialised-memory.md)
- [A handler that was not deterministic moved its neighbours' records](bugs/fickle-handler-reaches-neighbours.md)
- [A limit: a shard keeps 12 bytes for good for every name that has emitted](bugs/twelve-bytes-for-each-name.md)
- [A majority that is wrongly named to `recover` serves on](bugs/majority-named-as-gone.md)
- [A process that had parked on a timer took no inputs, and its box retried for ever](bugs/parked-on-a-timer-takes-nothing.md)
- [A reader with plain ids was not told of a restore once the output has grown past it](bugs/plain-ids-miss-a-restore.md)
- [A recovered shard kept a table's old value](bugs/recovered-shard-keeps-an-old-table.md)
- [A repeated `tandem erase` never succeeded](bugs/repeated-erasure-never-ends.md)
- [A shard that was emptied during a deploy skipped the modules between](bugs/emptied-shard-skips-a-module.md)
- [A split's child held its messages for good, if its parent was quiet and changed primaries](bugs/quiet-parent-never-releases-its-child.md)
- [A state that could not be loaded made its process send twice](bugs/unloadable-state-unnoticed.md)
- [A true repeat could be refused just after the upgrade](bugs/repeat-refused-at-the-upgrade.md)
- [After a rollback, a lagging box gave a new record the old module's numbers](bugs/rollback-renumbers-records.md)
- [An erased process came back if `tandem recover` went on from a box that was away](bugs/erased-process-returns-after-a-recovery.md)
- [An incident was dated before the death that caused it](bugs/incident-dated-by-an-ordinary-wait.md)
- [An old disk that was restarted often passed for a sound one](bugs/old-disk-ages-by-restarts.md)
- [Signing out ended nothing on the server](bugs/signing-out-ends-nothing-on-the-server.md)
- [The first admin token could not be revoked](bugs/first-admin-token-cannot-be-revoked.md)
- [The released records of a handler that was not deterministic could be replaced](bugs/fickle-records-replaced.md)
- [The status said healthy just after a death, and while a stuck shard was idle](bugs/healthy-just-after-a-death.md)
- [What changed just after a deploy's check escaped it](bugs/change-after-a-deploys-check.md)
- [A message that was sent after a deploy's check was misread](bugs/message-misread-after-a-check.md)
- [An output that lost its records forgot a restore](bugs/an-erased-output-forgets-a-restore.md)
- [A device's readings overtook its inbox](bugs/readings-overtake-an-inbox.md)
- [A split of hundreds of MB stops both halves, and may not end](bugs/large-split-stops-both-halves.md)
- [A hole among entries that never committed stopped a shard](bugs/hole-among-uncommitted-entries.md)
- [One slow disk prolonged a blackout](bugs/slow-disk-prolongs-a-blackout.md)
- [A split during a restore spoilt the cluster](bugs/split-during-a-restore.md)
- [A box that lost packets could be readmitted, or get a sound box blamed](bugs/sick-boxes-and-long-waits.md)
- [Each endless loop stopped its node's shards for a second](bugs/endless-loops-add-up.md)
- [A handler could get no caller just after the upgrade](bugs/empty-caller-after-the-upgrade.md)
- [After two deaths, acknowledgements wait for a whole copy](bugs/acknowledgements-wait-for-a-copy.md)

## Bugs that 0.6.1 fixes

An entry says so if a part of its bug is still open.

- [A C++ client that was connected during a deploy could not read an earlier record](bugs/old-record-after-a-deploy.md)
- [A C++ client's consumer waited for ever at a box that had no room](bugs/consumer-waits-at-a-full-box.md)
- [A C++ reader whose callback had thrown skipped records after a recovery](bugs/cpp-reader-skips-after-a-throw.md)
- [A Disconnect arrived as a Connect](bugs/lookalike-messages.md)
- [A Park hit another event than the one that had failed](bugs/park-hits-another-event.md)
- [A TypeScript process could not learn of a reply after its timeout](bugs/late-reply-in-typescript.md)
- [A deploy left TypeScript's objects other than they should be](bugs/objects-after-a-deploy.md)
- [A `Cancelled` was emitted as `Paid`](bugs/message-under-two-names.md)
- [A `Record<Int, T>` arrived as `{}`](bugs/record-arrives-empty.md)
- [A `kafka out` that woke after it was replaced wrote every record twice](bugs/kafka-out-wakes-after-its-successor.md)
- [A backup during a slow broadcast held up its receivers' timers and inputs](bugs/backup-strands-receivers.md)
- [A backup had a credit, and lacked the debit before it](bugs/cut-broke-a-clients-order.md)
- [A backup just after a split ran a broadcast twice](bugs/broadcast-twice-after-a-split.md)
- [A backup that was short of time cleared an event that fails](bugs/hurried-backup-clears-a-failure.md)
- [A box called shards stopped that it knew nothing of](bugs/unknown-shards-called-stopped.md)
- [A box that lacked the running module said that it was ready](bugs/ready-without-the-module.md)
- [A box with a host name did not start while the name server was away](bugs/no-start-without-the-name-server.md)
- [A bridge with a narrow token overtook what waited in the queues](bugs/narrow-bridge-overtakes-its-queues.md)
- [A broadcast missed the processes that were told to exit after it](bugs/broadcast-misses-leavers.md)
- [A bucket kept an erased process, and the backup did not say so](bugs/pinned-backup-kept-in-silence.md)
- [A bucket with versions kept what had been erased](bugs/versions-keep-erased-data.md)
- [A call's name still got another key if its new type was no conversion of the old](bugs/name-in-an-unrelated-type.md)
- [A caught error changed its meaning in a deploy](bugs/thrown-misses-a-deploy.md)
- [A change to an object that the process had taken was lost](bugs/kept-alias.md)
- [A client that had seen more only in a stream was not turned away after every disk went back](bugs/reader-is-no-witness.md)
- [A client that had seen more was let in if the clocks went back with the disks](bugs/witness-of-clocks-that-went-back.md)
- [A client that had seen more was let in once a shard had paused 32 times](bugs/witness-after-many-pauses.md)
- [A client waited 20 s for a handler that had returned nothing](bugs/returns-nothing.md)
- [A cluster took the map of its former self from a restored etcd](bugs/etcd-of-a-former-cluster.md)
- [A command spent its time on a dead site's boxes](bugs/backup-behind-dead-site.md)
- [A command that a proxy delayed could undo a later one](bugs/late-command-through-a-proxy.md)
- [A consumer missed the records of a shard that a recovery had emptied](bugs/restored-then-recovered.md)
- [A consumer's reader skipped records that a narrower part had acknowledged, and was not told](bugs/reader-behind-a-narrower-part.md)
- [A cut between two sites left etcd's leader in the one that was down](bugs/seats-stay-in-a-site-that-is-down.md)
- [A cut that claimed petabytes hung a restore, and a far time overflowed a lease](bugs/cut-that-claims-petabytes.md)
- [A cut-off primary's replay gave a stale state as certain](bugs/replay-stale-yet-certain.md)
- [A damaged single backup blocked the restore of a follower's cuts](bugs/damaged-manifest-blocks-sound-cuts.md)
- [A date's offset was read as its time](bugs/date-west-of-utc.md)
- [A deeply nested record reached its readers with no content](bugs/record-too-deep-to-read.md)
- [A deleted snapshot was still open when its erasure had ended](bugs/purged-snapshot-still-open.md)
- [A deploy accepted a state that the engine had no room for](bugs/too-large-for-engine.md)
- [A deploy added an entry to a variable that a waiting handler had summed](bugs/variable-gains-an-entry.md)
- [A deploy changed a constant that a waiting handler had used](bugs/changed-constant.md)
- [A deploy changed what a waiting handler had done](bugs/changed-past.md)
- [A deploy could begin after its check had lapsed](bugs/check-lapses-before-the-deploy.md)
- [A deploy could renumber the enum that tags a union](bugs/enum-that-tags-a-union.md)
- [A deploy moved the values of a Record to other members of its enum](bugs/enum-keys.md)
- [A deploy parked processes for replying](bugs/deploy-parks-repliers.md)
- [A deploy passed though it could not read most states](bugs/deploy-skips-unnamed-numbers.md)
- [A deploy passed, and its hook never ran](bugs/hook-never-runs.md)
- [A deploy that changed the type of a call's name gave the call another key](bugs/deploy-changes-a-named-calls-key.md)
- [A drained box's replay passed for the present](bugs/replay-ends-early.md)
- [A dropped table's versions started again](bugs/dropped-table-repeats-its-versions.md)
- [A failed handler stopped its shard until a returning box had caught up](bugs/verdict-waits-for-a-laggard.md)
- [A failed primary waited for the word of a spare that nobody woke](bugs/verdict-waits-for-a-spare.md)
- [A failure of the store silently cost a restore its note](bugs/restore-note-hides-errors.md)
- [A field added within an optional one started as zero](bugs/default-within-an-optional.md)
- [A field that was added within a field began as zero](bugs/nested-field-is-zero.md)
- [A flood of letters handed out a whole broadcast at once](bugs/letters-hand-out-a-whole-broadcast.md)
- [A follower deleted cuts within another's `--keep`](bugs/shorter-keep-deletes-anothers-cuts.md)
- [A follower reported cuts that could not be restored](bugs/follower-builds-on-damage.md)
- [A follower that kept dying under new host names kept other backups out](bugs/follower-under-new-names.md)
- [A full consumer refused inputs to processes that never fed it](bugs/full-quota-stops-bystanders.md)
- [A full disk threw inside a handler](bugs/full-disk-throws-in-handler.md)
- [A handler that stored its object again after a wait parked its process](bugs/stored-object-parks.md)
- [A hook could not hand over a Store of an unnamed type](bugs/hook-refuses-a-copied-store.md)
- [A hook was given fewer entries than were saved](bugs/hook-loses-entries.md)
- [A large bad record stopped a bridge that had a topic for bad records](bugs/kafka-large-bad-record.md)
- [A late repeat put an erased input back on disk](bugs/late-repeat-after-erasure.md)
- [A late request set a deleted producer's position](bugs/late-position-after-delete.md)
- [A listed input meant its opposite after a deploy](bugs/inputs-with-old-enum-numbers.md)
- [A logged skip dropped another event on a replay](bugs/replayed-skip-drops-another-event.md)
- [A logger took a confirming device's command](bugs/logger-takes-a-command.md)
- [A long refusal parked the process that was told of it](bugs/refusal-text.md)
- [A member that caught up over two splits was reported as differing](bugs/half-replaced-by-the-next.md)
- [A message of both languages was vetted only as C++](bugs/shared-message-unvetted.md)
- [A message that was put off started its process](bugs/put-off-message-starts-its-process.md)
- [A module that was deployed before `tandem upgrade` barred the way back](bugs/module-bars-the-way-back.md)
- [A new broker's bridge overtook a dead bridge's commands](bugs/new-bridge-overtakes-a-dead-one.md)
- [A new shard had no primary until a frozen box woke](bugs/joiner-waits-for-a-witness.md)
- [A new union parked the processes that met its default](bugs/union-without-a-default.md)
- [A payment that was taken looked declined](bugs/succeeded-service-called-refusing.md)
- [A payment was made, and its process was told that it was not](bugs/renamed-request.md)
- [A plain handler refused, and its client was told 200](bugs/refusal-lost-to-a-returned-reply.md)
- [A plain read in ctx.state parked its process](bugs/plain-reads-park.md)
- [A process that is not deterministic did not park if its primary changed](bugs/difference-lost-in-a-take-over.md)
- [A process's waiting handlers were all rehearsed in one step](bugs/many-waiting-handlers.md)
- [A producer that sent no timeline could store a position past undone inputs](bugs/position-raised-without-a-timeline.md)
- [A quiet part's records held up the other parts](bugs/quiet-part-fills-the-quota.md)
- [A reader skipped kept records after a recovery was undone](bugs/id-from-an-undone-recovery.md)
- [A reader that resumed past a full backlog waited for ever, and so did the feeders](bugs/reader-past-a-full-backlog.md)
- [A reader that resumed past its backlog could still hold up the feeders](bugs/backlog-still-stuck.md)
- [A reader with a plain id got no `reset` after every data folder was put back from a copy](bugs/plain-reader-after-copied-folders.md)
- [A reader's stored id was dropped after a recovery without a majority](bugs/stored-id-after-parting.md)
- [A record was in the topic for bad records, and was applied too](bugs/kafka-record-refused-and-applied.md)
- [A recovered child delivered none of its own messages](bugs/orphan-split-from-itself.md)
- [A recovery released a restored cluster that was still held](bugs/recovery-releases-a-restore.md)
- [A refused consumer stayed in some shards](bugs/refused-consumer-stays.md)
- [A refused record did not reach the topic for bad records](bugs/kafka-forgotten-refusal.md)
- [A removed box's file got the map, and signed sessions](bugs/removed-box-gets-the-map.md)
- [A removed box's file had the first admin token](bugs/removed-box-has-the-admin-token.md)
- [A replay crashed on an event that the cluster had undone](bugs/replay-crashes-without-a-transcript.md)
- [A replay dropped acknowledged inputs](bugs/replay-drops-inputs.md)
- [A replay showed a reply that no client got](bugs/replay-invents-a-reply.md)
- [A replay told of an event that never happened](bugs/replay-tells-an-undone-event.md)
- [A replay's state changed with no line to say why](bugs/replay-omits-a-kill.md)
- [A replayed kill said that applied inputs had been dropped](bugs/replayed-kill-calls-inputs-dropped.md)
- [A reply from a shard that had not switched parked its asker](bugs/early-reply-parks-its-asker.md)
- [A reply that could not be decoded ended its ask on one copy](bugs/undecodable-reply-ends-its-ask.md)
- [A reply vanished though its asker had a hook for it](bugs/hooked-reply-discarded.md)
- [A restore before `tandem upgrade` dropped part of the backup](bugs/restore-before-the-upgrade.md)
- [A restore hid an earlier recovery from a consumer's reader](bugs/recovered-then-restored.md)
- [A restored cluster told a former token to try again, for ever](bugs/former-clusters-token-never-denied.md)
- [A result of `ctx.state` was thrown away](bugs/result-taken-for-undefined.md)
- [A result of ctx.state lost the fields that its type lacked](bugs/narrowed-result.md)
- [A retained reading brought an erased device back](bugs/retained-reading-undoes-an-erasure.md)
- [A revoked token made two boxes that were cut off a second cluster](bugs/revoked-token-starts-a-recovery.md)
- [A revoked token worked at a box that lacked a module, or whose disk was stuck](bugs/revoked-at-a-box-that-lags.md)
- [A revoked token worked at a box that was cut off for a moment](bugs/revoked-during-a-short-cut.md)
- [A rewritten hook passed for a spent one](bugs/rewritten-hook-passed-by.md)
- [A rolling restart lost the past of every shard](bugs/restart-loses-the-past.md)
- [A running bridge skipped the first records of a topic that was made anew](bugs/kafka-topic-made-anew-under-a-reader.md)
- [A scan failed in a slow split, and errors named false causes](bugs/scan-fails-in-a-slow-split.md)
- [A scan lacked an input that a parked process had acknowledged](bugs/scan-lacks-a-parked-input.md)
- [A send to a TypeScript handler that returns a reply parked a process](bugs/reply-to-a-send.md)
- [A sent message's number that became a union parked receivers](bugs/number-becomes-a-union.md)
- [A service that was removed with a full quota held its askers for good](bugs/retired-service-holds-its-askers.md)
- [A service's answer that broke off counted as a reply](bugs/broken-answer-taken-for-a-reply.md)
- [A service's answer was dropped if it took over a minute](bugs/slow-late-answer-is-dropped.md)
- [A service's compressed answer was reported as undelivered](bugs/compressed-answer-is-unreadable.md)
- [A service's late answer brought erased data back](bugs/answer-after-erasure.md)
- [A service's secret headers lay on every disk in the clear](bugs/service-secret-in-the-clear.md)
- [A service's secret stayed on every disk after it was sealed](bugs/secret-in-the-map-before.md)
- [A setting made the bridge to Kafka scatter a process's records](bugs/kafka-random-partitioner.md)
- [A seventeenth broadcast, or a backup, stopped a shard](bugs/seventeenth-broadcast-stops-a-shard.md)
- [A shard dropped entries beyond a hole, and told nobody](bugs/hole-passed-in-silence.md)
- [A shard that was set back past a deploy with `--drop` parked its processes](bugs/set-back-past-a-drop.md)
- [A skip let a new call take a paid one's key](bugs/skip-reuses-key.md)
- [A skipped first event left its process running](bugs/skip-leaves-it-started.md)
- [A skipped result left its handler waiting for good](bugs/skipped-result-strands-its-handler.md)
- [A skipped timer fired again after a failure on replay](bugs/skipped-timer-fires-again.md)
- [A split never ended after a member's first snapshot of the child was damaged](bugs/idle-child-never-saves-again.md)
- [A split's child began from a half that the log did not lead to](bugs/half-on-a-lost-transcript.md)
- [A state of over 16 MiB kept its old size in listings](bugs/large-state-never-weighed-again.md)
- [A step of the clocks during a split fired the child's timers](bugs/clock-step-in-a-split.md)
- [A stored object lost its getters and its class](bugs/state-loses-behaviour.md)
- [A stream that had come through an outage stayed slow to leave a silent box](bugs/stream-stays-slow-after-an-outage.md)
- [A table that a deploy dropped came back](bugs/dropped-table-returns.md)
- [A test demanded `duplicate` where the manual allows `saved`](bugs/test-demands-duplicate.md)
- [A token for one consumer listed another producer's processes](bugs/consumer-token-lists-processes.md)
- [A token for one message made another token's inputs vanish](bugs/narrow-token-drops-inputs.md)
- [A token for one message raised another token's position](bugs/narrow-token-raises-a-position.md)
- [A token for one process made the status say that data was lost](bugs/narrow-token-raises-an-alert.md)
- [A token with an empty list of messages could send all of them](bugs/empty-limit-allows-everything.md)
- [A token with the same `--messages` used up another's numbers](bugs/twin-token-uses-up-numbers.md)
- [A union that nobody gave was "approved"](bugs/union-takes-first-alternative.md)
- [A waiting handler's message passed by its hook](bugs/held-message-misses-its-hook.md)
- [A watch overtook its sender's messages](bugs/watch-overtakes-mail.md)
- [A watch that came with a job was told of another's life](bugs/watch-takes-anothers-life.md)
- [A watch was answered before its sender's earlier messages had run](bugs/watch-answered-for-an-earlier-life.md)
- [A write to an array at 0.5 was forgotten](bugs/stray-properties.md)
- [After a blackout during a split, neither half ever served again](bugs/child-takes-its-parents-turn.md)
- [After a deploy, an input overtook a broadcast, which then started an ended process](bugs/put-off-broadcast-loses-its-mark.md)
- [After a hook, a waiting handler billed a thousand times too much](bugs/hook-skips-journal.md)
- [After a recovery had emptied one shard, `kafka in` took its name for new](bugs/kafka-name-forgotten-by-one-shard.md)
- [After a recovery had repeated an erasure, a keyed repeat stayed on disk](bugs/repeated-erasure-has-no-time.md)
- [After a recovery, a bridge brought an erased process back](bugs/bridge-feeds-an-erased-process-again.md)
- [After a restore, a deploy passed though its hook did not run](bugs/restore-disarms-a-hook-check.md)
- [After a split, a repair waited for the child's spare to give up on checkpoints](bugs/repair-waits-for-a-childs-spare.md)
- [After a step of the clocks, a service was no longer called](bugs/clock-step-abandons-calls.md)
- [After another token had used a producer's name, some repeats were misjudged](bugs/repeats-after-a-lesser-token.md)
- [After slow inputs, only the primary put a message off](bugs/only-the-primary-puts-off.md)
- [An acknowledgement that reached only some shards stopped processes for good](bugs/half-an-acknowledgement.md)
- [An archiver's slot stood in for a standby that was away](bugs/archiver-hides-an-absent-standby.md)
- [An ask timed out though its reply had come](bugs/timeout-overtakes-its-reply.md)
- [An erased process returned from disks older than the last 256 erasures](bugs/erasure-older-than-the-maps-list.md)
- [An erasure never ended beside a box that was down but answered](bugs/erasure-waits-for-a-box-that-is-down.md)
- [An erasure that waited behind another was never answered](bugs/queued-erasure-never-answered.md)
- [An error from `ctx.state` had lost its `#private` methods](bugs/caught-error-lacks-private-methods.md)
- [An error's stack in a waiting handler's past stopped every deploy](bugs/error-stack-stops-deploys.md)
- [An exit hid a rejected promise](bugs/exit-hid-a-rejection.md)
- [An export broke off though its reader never paused](bugs/slow-export-breaks-off.md)
- [An input ended a busy process, and its watcher was not told](bugs/input-overtakes-a-watch.md)
- [An input overtook a broadcast in a busy process's mail](bugs/input-overtakes-a-broadcast.md)
- [An input with the key `bare kill` was taken for a repeat](bugs/key-bare-kill.md)
- [An invalid reading in an inbox cost valid ones, or stopped the bridge](bugs/mqtt-invalid-reading-in-an-inbox.md)
- [An object that came to hold itself used up its event](bugs/object-that-holds-itself.md)
- [An old disk whose witnesses were lost undid an erasure](bugs/old-disk-without-witnesses-undoes-an-erasure.md)
- [An older backup deleted or hid a newer one](bugs/older-backup-replaces-a-newer.md)
- [An operator's etcd that returned from a backup made an old map win](bugs/restored-etcd-forks-the-map.md)
- [An operator's etcd that was full and slow got too many writes](bugs/slow-full-etcd-flooded.md)
- [An upgrade stopped calls to services if the boxes' admin tokens differed](bugs/sealing-with-unequal-tokens.md)
- [An upgraded cluster kept its one spare](bugs/upgraded-cluster-has-one-spare.md)
- [Before `tandem upgrade`, one busy shard still held up all the others in a cut](bugs/cut-holds-before-the-upgrade.md)
- [Clients believed a proxy's error as if a box had given it](bugs/proxy-error-taken-for-a-boxs.md)
- [Deleting or listing producers read a whole cold shard at once](bugs/producers-of-cold-processes.md)
- [Different payments shared a key when their name was an optional that held an empty string](bugs/blank-optional-names-a-call.md)
- [Every module that was ever deployed stayed in memory](bugs/deploys-keep-their-modules.md)
- [Killing processes freed no room on full disks](bugs/killing-frees-no-room.md)
- [Many narrow broadcasts stalled every shard](bugs/narrow-broadcasts-stall.md)
- [Messages and timers could make a transcript of any length](bugs/messages-make-a-long-transcript.md)
- [Messages filled the disks](bugs/messages-fill-the-disks.md)
- [Not a bug any more: `--at` after a restore from a fast clock](bugs/restored-clock-ahead-of-its-cuts.md)
- [One 409 from a bucket ended a backup](bugs/bucket-conflict-not-repeated.md)
- [One answer with a wrong encoding made the next, sound one unreadable](bugs/gzip-after-a-bad-page.md)
- [One group's long job held up all deadlines and tables](bugs/group-job-holds-deadlines.md)
- [One large event on narrow links began a storm of take-overs](bugs/large-output-storm.md)
- [One large reading stopped all devices' readings](bugs/large-reading-stops-all.md)
- [One lost empty object made a restore take an older cut](bugs/lost-marker-hides-a-series.md)
- [One record stopped `kafka out` and the historian for good](bugs/connectors-die-of-a-deep-record.md)
- [One token got the reply that was made for another](bugs/repeat-gets-anothers-reply.md)
- [Over twenty endless loops stopped a shard for more than five seconds](bugs/many-loops-stop-a-shard.md)
- [Parked processes never rested](bugs/parked-processes-never-rest.md)
- [Plain expressions gave other values than in Node](bugs/engine-differs-from-node.md)
- [Plain ids fell if a second restore had an earlier clock than the first](bugs/second-restore-with-an-earlier-clock.md)
- [Plain ids fell if another history ran while a restored cluster was held](bugs/ids-fall-after-a-late-release.md)
- [Plain ids fell when the later data folders were put back](bugs/ids-fall-when-folders-return.md)
- [Readings that the token forbade were dropped as invalid](bugs/denied-readings-dropped.md)
- [Records were applied twice after a change of the bridge's `--to`](bugs/kafka-change-of-destination.md)
- [Repeating a request brought a revoked token back](bugs/seed-revives-a-revoked-token.md)
- [Retries kept an overloaded shard's log full](bugs/retries-fill-a-full-log.md)
- [Senders to a slow process stayed in memory](bugs/senders-stay-in-memory.md)
- [Slow inputs that arrive together stopped their shard](bugs/slow-inputs-stop-a-shard.md)
- [Slow timers that were due together stopped their shard](bugs/slow-timers-stop-a-shard.md)
- [Small faults of the dashboard](bugs/faults-of-the-dashboard.md)
- [Spreading a table wiped out a default](bugs/table-spread.md)
- [The answer of a service that had just been retired did not reach its asker](bugs/retired-services-late-answer.md)
- [The bridge from Kafka skipped deleted records of a partition that had been empty](bugs/kafka-gap-at-zero.md)
- [The bridge skipped the first records of a topic that had been made anew](bugs/kafka-topic-made-anew.md)
- [The bridge to Kafka repeated records after SIGTERM](bugs/kafka-out-repeats-after-a-stop.md)
- [The bridges to and from Kafka exited after errors that would have passed](bugs/kafka-bridges-exit-on-passing-errors.md)
- [The bundler renamed a class](bugs/class-renamed.md)
- [The historian gave up on a standby after ten minutes](bugs/historian-gives-up-on-a-standby.md)
- [The historian took a base backup for a standby](bugs/historian-waits-for-a-backup.md)
- [The new rules for deploys refused two sound changes](bugs/sound-deploy-refused.md)
- [The repeat of a keyed skip of all dropped another input](bugs/keyed-skip-of-all-acts-again.md)
- [The repeat of a resume of all had wrong counts after a restore](bugs/resume-counts-after-a-restore.md)
- [The repeat of an erased input stayed on disk if its box died](bugs/repeat-outlives-its-gateway.md)
- [The revoked first token still signed people in](bugs/revoked-first-token-signs-sessions.md)
- [The status promised a past that an erasure had removed](bugs/replay-since-after-an-erasure.md)
- [The status said that sound boxes could not run etcd](bugs/lonely-seat-blamed-on-its-box.md)
- [The status said that two boxes could be lost while a third's disk was full](bugs/can-lose-ignores-a-full-disk.md)
- [The status was healthy while full disks refused every input](bugs/healthy-with-full-disks.md)
- [The steps to keep a majority that was wrongly named as gone failed](bugs/majority-could-not-be-kept.md)
- [The watch on stored objects parked sound handlers](bugs/replaced-copy-parks.md)
- [Three sound pieces of TypeScript parked their process](bugs/sound-code-parks.md)
- [Three tests failed by chance](bugs/three-tests-sample-a-moment.md)
- [Three tests failed the gate when the machine's disk stalled](bugs/gate-fails-when-the-disk-stalls.md)
- [Three tests failed the gate on a disk that was nearly full](bugs/gate-fails-on-a-full-disk.md)
- [Timers filled the disks](bugs/timers-fill-the-disks.md)
- [Timers fired early when most clocks stepped forward](bugs/timers-and-stepped-clocks.md)
- [Two clients could both set a table on one version](bugs/two-set-a-table-on-one-version.md)
- [Two waiting handlers in one process blocked every deploy](bugs/two-waiting-block-deploys.md)
- [Unnamed calls got new keys in a restore of a backup from before their service](bugs/backup-without-the-salt.md)
- [While a backup followed, one busy shard held up all the others](bugs/cut-spreads-a-slow-shard.md)
- [While a split's child could not save, its parent answered no scan](bugs/child-that-cannot-save.md)
- [`--run-faults` stopped at another process's failure](bugs/run-faults-stops-at-a-neighbour.md)
- [`JSON.stringify` gave garbage for a long indent](bugs/json-indent-of-a-joined-string.md)
- [`after` got round the rules for numbers](bugs/after-gets-round-the-rules.md)
- [`kafka in` fed one cluster, and stored its position in another](bugs/kafka-in-mixes-two-clusters.md)
- [`kafka in` lost the refusal of a record that had waited at a parked process](bugs/kafka-refusal-after-parking.md)
- [`kafka in` stored a position past records that a recovery had undone](bugs/position-past-undone-inputs.md)
- [`kafka out` did not know its own records after the data folders were moved](bugs/kafka-out-repeats-after-a-move.md)
- [`kafka out` mixed two clusters](bugs/bridge-mixes-two-clusters.md)
- [`kafka out` repeated records in silence when others wrote to its topic](bugs/kafka-out-repeats-behind-others.md)
- [`kafka out` wrote records twice after a kill](bugs/kafka-out-repeats-after-a-kill.md)
- [`recover` made a second cluster though the operator's etcd reached the first](bugs/recovery-beside-a-living-majority.md)
- [`restore --at 10s` loaded a cut of 30 s ago](bugs/long-ago-by-another-clock.md)
- [`restore --at` loaded what happened after that time](bugs/cut-dated-by-a-clock-that-stepped.md)
- [`stock.get(id) ?? 0` did not build](bugs/default-of-zero-refused.md)
- [`tandem release` said that a cluster was running, and inputs got 503](bugs/release-lifts-one-hold.md)
- [Open: the checks of 0.6.1 used up events that 0.6.0 could run](bugs/checks-use-up-an-event.md)
- [The folders of 0.4.0 were taken for copies](bugs/folders-of-0-4-taken-for-copies.md)
- [A sound process could park as its output grew](bugs/growing-output-parks-its-process.md)
- [`kafka out` stood by for the bridge of another cluster](bugs/kafka-out-stands-by-for-another-cluster.md)
- [An erasure that was repeated under its key ended a later life at a recovery](bugs/repeated-erasure-moves-its-mark.md)
- [Looking at a consumer could drop another part's unread records](bugs/viewer-acknowledges.md)
- [After a restore, the repeat of an erasure that had broken off erased nothing](bugs/half-an-erasure-in-a-backup.md)
- [`kafka in` exited when over 10,000 records waited at parked processes](bugs/kafka-too-many-waiting-records.md)
- [The repeat of an erasure got another answer](bugs/repeated-erasure-answers-otherwise.md)
- [A reader with another consumer's id skipped a restored backlog](bugs/foreign-id-skips-a-restored-backlog.md)
- [After a restore, a group's long job held up every deadline](bugs/restored-letters-counted-twice.md)
- [A recovery repeated an erasure, but forgot its key](bugs/recovery-forgets-an-erasures-key.md)
- [A service's late answer was lost if its shard was out of reach for ten seconds](bugs/late-answer-lost-in-a-short-cut.md)
- [`kafka in` asked after a waiting record too late, and lost its refusal](bugs/kafka-refusal-asked-after-too-late.md)
- [`kafka in` stood for many minutes when a resumed process refused many records](bugs/kafka-many-late-refusals.md)
- [`kafka out` wrote records twice if Kafka stalled as it started](bugs/kafka-out-repeats-after-a-stall.md)
- [`kafka in` copied applied records of a process that was parked](bugs/kafka-applied-records-of-a-parked-process.md)
- [After a restore into fewer shards, the repeat of an erasure left the process's replies](bugs/erased-reply-returns-in-a-merge.md)
- [After a recovery without a majority, a reader skipped a record that only the minority had](bugs/parted-tail-is-skipped.md)
- [A recovery without a majority made no new cluster from the folders of an old release](bugs/old-folders-do-not-part.md)
- [A primary with a stuck disk was left in for up to 15 s](bugs/stuck-primary-excused-for-a-copy.md)
- [`recover` missed a living majority after a change of the map, or beside a slow etcd](bugs/knock-lost-beside-a-swap.md)
- [`kafka in` stored no marks, and did not stop, while its partition was held up](bugs/kafka-marks-while-held-up.md)

## Bugs that 0.7.0 fixes

Most went with a mechanism that is listed above. These have an entry of their own:

- [A Record's keys came back in an order that nobody had written](bugs/record-order.md)
- [A lost change went unnoticed if the stored copy had changed too](bugs/alias-after-another-change.md)
- [`jobs.indexOf(job)` removed another client's job](bugs/copies-compared-by-identity.md)
- [`kafka in` only logs the refusal of a record that waited while its token changed](bugs/kafka-refusal-after-a-change-of-token.md)
- [`kafka in` only logs waiting records whose refusals pass 16 MiB](bugs/kafka-refusals-beyond-what-is-kept.md)
- [`kafka in` took a handler's refusal for an operator's drop](bugs/kafka-refusal-taken-for-a-drop.md)
- [`kafka in` copies late refusals one by one if their records were written apart](bugs/kafka-scattered-late-refusals.md)
- [A `kafka out` with `--part` exited where it should have stood by](bugs/kafka-out-of-a-part-exits-when-replaced.md)
- [`kafka out` moved keys to partitions that were added long after its flag](bugs/kafka-out-uses-later-partitions-unasked.md)
- [Seven boxes that got SIGTERM together exited undrained](bugs/scale-down-skips-the-drain.md)
- [Four things that changed unnoticed](bugs/surroundings-that-change.md)
- [Four things that branches and guarded erasures forgot](bugs/what-restores-forgot.md)
- [An erased process returns from an earlier backup](bugs/erased-process-in-an-earlier-copy.md)
- [An input that throws amid slow ones stops its shard for over five seconds](bugs/throw-amid-slow-inputs.md)
- [Two kinds of late repeat stay in the journals](bugs/repeats-that-are-not-purged.md)
- [A change of mode during a blackout gives readers a needless `reset`](bugs/chmod-resets-readers.md)
- [After `recover`, a consumer's reader skips records that only the surviving copy had](bugs/recovered-tail-is-skipped.md)
- [After `recover`, one plain id stands for two records](bugs/recovered-tail-keeps-its-plain-ids.md)
- [A reader with an id of the cluster's twin skips a backlog](bugs/twin-id-skips-a-backlog.md)
- [Plain ids fall when an operator returns to a majority that was wrongly named as gone](bugs/ids-fall-in-a-kept-majority.md)
- [Acknowledgements waited for copies that waited for dead boxes](bugs/copies-wait-for-the-dead.md)
- [A primary that led again while loading logged an entry's records as empty](bugs/stale-transcripts-after-a-cut.md)
- [A copy that acknowledgements waited for was outrun by the log](bugs/awaited-copy-is-outrun.md)

## Bugs that 0.7.1 fixes

- [Shared objects differed from Node's, and deploys changed what had been done to them](bugs/shared-objects-under-test.md)
- [A timer that was called off fired after a restore](bugs/cancelled-timer-fires-after-a-restore.md)
- [Copies differ after beginning from different snapshots of 0.4.0](bugs/copies-differ-after-snapshots-of-0-4.md)
- [An input got an answer that was meant for a gateway's earlier run](bugs/answer-of-an-earlier-run.md)
- [The Kafka bridges beside another cluster, another history or another module](bugs/kafka-beside-other-histories.md)
- [A primary gave up a sound copy on a backup's outdated word](bugs/stale-word-of-a-backup.md)
- [A key's repeat was not known through another build, token or client](bugs/a-key-depends-on-its-spelling.md)
- [Conversions to and from Avro changed values, or stopped at sound ones](bugs/avro-conversions-change-values.md)
- [The Avro bridges guessed which module a value belonged to](bugs/avro-values-and-their-types.md)
- [One cut link kept a blackout from ending](bugs/blackout-with-one-cut-link.md)
- [Pauses of all boxes kept a sound one down for good](bugs/common-pauses-keep-a-box-out.md)
- [A deploy passed, and then parked a process on an input that it had retired](bugs/deploy-parks-on-a-queued-input.md)
- [Killing what had filled the disks freed no room](bugs/dropped-mail-frees-no-room.md)
- [Erased customers came back from backups, or stayed in a restored cluster's files](bugs/erasures-miss-restores-and-places.md)
- [A busy process never got its timer, its message or its input](bugs/events-starve-each-other.md)
- [A flipped bit made a disk pass for one of 0.4.0](bugs/flipped-bit-passes-for-an-old-format.md)
- [The Java client changed values on their way](bugs/java-changes-values.md)
- [Two defaults of the Kafka bridges repeated records](bugs/kafka-defaults-repeat-records.md)
- [`kafka out` stalled on a backlog under a quota](bugs/kafka-out-stalls-under-a-quota.md)
- [A Kafka test asked its cluster before any box listened](bugs/kafka-test-asks-before-any-box-listens.md)
- [`kill --all` missed a process that only its mail kept alive](bugs/kill-all-spares-held-mail.md)
- [The libraries gave up sound inputs as `unknown`](bugs/libraries-give-up-sound-inputs.md)
- [The libraries hid a failure, an era or a value's type](bugs/libraries-hide-outcomes.md)
- [A disk that was lost earlier counted as bad in a blackout](bugs/mended-disk-counts-as-lost.md)
- [A box that missed a take-over never learned of it while etcd was away](bugs/missed-take-over-without-etcd.md)
- [A pod deleted files, and removed or stopped boxes, on a guess](bugs/pods-act-on-guesses.md)
- [Readers kept records that never happened, or were called foreign for nothing](bugs/positions-judged-by-clocks.md)
- [Queries gave wrong rows or sums, and did not refuse](bugs/queries-answer-wrongly-in-silence.md)
- [A TypeScript `receive` could lose its message](bugs/receive-loses-its-message.md)
- [A process was told that a call had no effect, and a call named 0 paid twice](bugs/refusal-called-harmless.md)
- [An input that was refused or given up was applied after later ones](bugs/refused-inputs-land-later.md)
- [A query or a scan waited 30 s for a box that had lost power](bugs/requests-wait-for-a-dead-box.md)
- [After a recovery, refusals that were to be kept never came](bugs/revival-forgets-refusals.md)
- [A module did not build if a service's message belonged to both languages](bugs/service-of-two-languages.md)
- [Sign-on trusted names that are not unique, or that a person can choose](bugs/sign-on-trusts-loose-names.md)
- [Some refusals reached nobody](bugs/silent-refusals.md)
- [Sound calls to a service timed out with no attempt](bugs/sound-calls-never-attempted.md)
- [The upgrade from 0.7.0 would have moved a member of every shard](bugs/upgrade-moves-every-backup.md)
- [The upgrade stopped a shard of cold processes for half a minute](bugs/upgrade-pauses-a-cold-shard.md)
- [A TypeScript value changed across a wait, or a sound deploy was refused](bugs/values-with-two-homes.md)
- [A client's input ran ahead of the operator's call-off](bugs/clients-beat-a-call-off.md)
- [A generated Java client sent an unset list as empty](bugs/generated-client-sends-an-empty-list.md)
- [The historian let records go that a cascaded standby lacked](bugs/historian-misses-a-cascaded-standby.md)
- [Replies and keys aged while no repeat could reach their shard](bugs/keys-age-while-no-repeat-can-come.md)
- [`tandem inputs` listed old payments as new](bugs/listed-inputs-hide-repeats.md)
- [A large cluster's deploy started over, and its drain was cut off](bugs/long-deploys-and-drains-end-by-the-clock.md)
- [Clients waited for a copy that nobody hurried](bugs/slow-box-costs-more-than-a-dead-one.md)
- [A slow broadcast held up other processes' deadlines and broadcasts](bugs/slow-broadcast-holds-up-bystanders.md)
- [A replaced box that returns deletes the last copy of a shard](bugs/returning-box-drops-the-last-copy.md)

## What no system can do

[The promises](../docs/promises.md#where-it-ends) have the arguments.

- [An input is applied twice once its identity is gone](bugs/key-repeated-after-a-day.md)
- [After a restore, a new call without a name can get the key of an undone one](bugs/unnamed-call-after-a-restore.md)
- [What a restore cannot know](bugs/what-a-restore-cannot-know.md)

## Bugs that are open

The README has [the whole list](../README.md#known-issues). These have an entry of their own:

- [Converting one large state can stop its shard for over 5 s](bugs/large-state-whose-struct-changes.md)
- [Etcd can lose its quorum to a restart, or be founded from an old map](bugs/etcd-needs-absent-boxes.md)
- [A crash beside two silent boxes of five ends etcd's quorum](bugs/crash-beside-two-silent-boxes.md)
- [A few seeds with shrunken bounds wait over 5 s](bugs/slow-seeds-of-0.6.0.md)
- [A large state that was read is taken back if its handler is not deterministic](bugs/read-state-is-taken-back.md)
- [Nothing discards a message that came before its receive](bugs/kept-message-stays.md)
- [A package that fills a cache parks its process](bugs/package-fills-a-cache.md)
- [After an outage of an operator's etcd, four boxes wait for a dead one](bugs/etcd-outage-needs-a-dead-box.md)
- [Asks with one name timed out at a sound service](bugs/asks-with-one-name-back-off.md)
- [Seven new seeds failed just before 0.6.1](bugs/failed-seeds-of-0.6.1.md)
