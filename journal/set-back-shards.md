# A shard that a recovery has set back

**Problem.** Three open bugs had one cause. After `tandem recover`, a shard [kept a table's old value](bugs/recovered-shard-keeps-an-old-table.md), [skipped a module](bugs/emptied-shard-skips-a-module.md), and
[brought an erased process back](bugs/erased-process-returns-after-a-recovery.md). Its primary held off only inputs and messages. It took reads, deploys and changes of tables from a state that the rest had left behind, and fired its timers.

## Which requests it takes

| Option (reasoned) | Verdict |
|---|---|
| A list of the kinds that the reviver uses | A deploy sends the same `Prepare` and `Switch`, which was the second bug |
| A hold in the shard's state, as for a restore | The state is the thing that has gone back |
| **The reviver wraps each request in `Revive`, with the version of the setback** | Chosen. A shard that is set back takes nothing else. No other shard takes it, so a late step cannot undo anything either |

The primary logs only the inner request, so the log needs no new rule.

## What the reviver then had to do

**Modules.** It used to wait for a deploy to end, but that deploy now waits for the shard. So it takes the shard through the ended deploys, prepares it for the open one, and switches it if any shard has switched.
Sound shards may then need that switch too, or their tables would have another type. A setback also voids an `EndDeploy` that is on its way, since the shard may have lost the switch that it had confirmed.

A rollback hid modules in the same way. A shard whose copy was from the first run of the module that runs again looked level, and never learned those between (2 of the 18 cases of
`AShardThatIsSetBackDuringOrAfterARollbackMissesNoModule`). It now starts from the first module that it lacks and that was first deployed after its own. An older one that it lacks is left out, since running that would convert its states backwards.

**Tables.** Copying higher versions is too little. The shard may have confirmed a coming value and lost it, or have a table that was dropped since. So every other table is deleted, by version and checksum, and the
coming value is copied under its change's id. A shard 0 that was set back leads that change again from the start. Deleting all tables and copying them anew is simpler, but a second reviver could then delete them just before the first lets the shard serve.

**Erasures.** The map keeps each name's hash. The first plan was to erase all of them again, which would also destroy a later life of the same name that the surviving copy has. So each hash has the position
of its erasure, and each shard the position of its latest. Pairs of shard and position rise along a line of splits, because a child's id is above its parent's. The erasure's own key cannot tell, since it expires after a day.

An ordinary erasure waits for a split to end. A repeated one must not, since the split's last message waits for the child to catch up. It waits only until the child has confirmed the seed, which the parent now drops at that moment.

The list costs about 25 bytes for each hash, in every version of the map. It has the latest 256, and older ones only while their shard names a box that is away or incomplete, up to 4,096.

## What is left

Before protocol 10 the map [did not keep](bugs/set-back-past-a-drop.md) what an ended deploy was allowed to drop. After a rollback, the modules are run in the order in which they last ran.
Erasures that the map no longer lists come from [the boxes' ledgers](bugs/erasure-older-than-the-maps-list.md).
