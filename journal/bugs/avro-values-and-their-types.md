# The Avro bridges guessed which module a value belonged to

- **Found by** a model testing the Kafka bridges across deploys.
- **How it showed.** `kafka out` wrote 1970 for 2027 if a record waited while a deploy changed its time's unit. It wrote enumerators under other names after a renumbering, and as numbers where they were a map's keys. `kafka in` put milliseconds into a field of microseconds that a deploy had added while it ran. Nothing was logged.
- **Cause.** Values travelled as JSON, which has neither units nor types. Each bridge read them by the module that it had last fetched.

## Fix

**Out.** The bridge asks the stream for each record's bytes, whose fingerprint names its type, and for the module that was running. It fetches both descriptions, and converts the record with the function that deploys use. What that refuses is written under the schema of the record's own type.
That replaced a request before every commit, a wait of 5 s after each misfit, and a pause for the whole of any deploy that changed types.
Flags are now written by their names, and a unit that Avro has no word for is an attribute of the schema. Both could change their meaning under one schema before.

**In.** A batch that has times or unions, or any batch with `--time-field`, names the modules that the bridge has checked it against. A box that would read it by another answers 409 with that module's name. A shard already turns away what a lagging box has read by an earlier module.
If the unfit module is only being deployed, the bridge waits, since that deploy may be refused.

A box of 0.7.0 refuses both new parameters before it does anything, so the bridge goes to the next box.

| Not chosen | Why |
|---|---|
| Asking for the module more often | It leaves a window, and says nothing of an old record |
| JSON with names, and the fingerprint beside it | The `float` 0.1 is another number once it is read as a `double`, and sets of flags have no name |
| Always the record's own schema | Shards interleave, so an old schema could be registered after a new one. A registry refuses that if a number was widened |
| A header that names the modules | A box of 0.7.0 would pass over it, and apply the batch |
| Naming fingerprints on the way in | A fingerprint does not cover a time's clock |

**Cost.** Each deploy costs a reading bridge two more requests for each partition. These bridges must be upgraded after the boxes.

**Open.** Since fingerprints leave clocks out, a waiting record gets the running module's clock if a deploy changed nothing but that.

A topic in JSON still has enumerators as the running module's numbers, unless the bridge has `--enum-names`, which asks the stream for names. `KnownBugKafkaDeploys.*` shows that. Three defaults were thought through, and none was built:

| Default | Why not |
|---|---|
| Names | Every present reader of such a topic expects numbers, though most enums are never renumbered |
| The numbers of the module that the topic began with | A reader that is rebuilt with the new numbers after a deploy, as the manual has it, would then be wrong in silence |
| A name wherever a number has had another meaning | The topic's past numberings would have to outlast the group's note, which Kafka forgets |

**Tests.** `KafkaDeploys.*`. The first deploys three versions in a seeded order, with and without a backlog, and checks what each record means.
