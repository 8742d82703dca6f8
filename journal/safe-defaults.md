# The safe way is the default

Each of these was a loss that the manual warned of. Each is now refused, or repeated and said, with a named way out.

## A scan and the inputs that wait

A parked process acknowledges inputs that are in no state. Listing them as lines [broke readers](bugs/scan-lacks-a-parked-input.md). Now the process's own line and the last line count them, and `export` and the libraries fail after the last state unless that is allowed.
The shard wraps such a state in one item with its count, since a page can end between two items. The count comes first in the line, because the CSV export of 0.6.1 takes the last member beside the state for the process's name.

## Late replies in C++

A process that asks now handles `Late<Reply>` or names it in `tandem::ignoring`, or it does not compile. A chained call such as `.ignores_late<Reply>()` reads better, but comes after the point at which the compiler can check.
`tandem::ignoring<Late<Reply>>` also compiles with the headers of 0.6.1, so one source serves both.

A reply may go to an ordinary handler, and then nothing shows its type. For such an ask the compiler demands that some late reply is allowed for. If the author named the wrong one, the late reply parks the process. A line in the log is what TypeScript had, and nobody reads it in time.

## Calls without a name

A deploy refuses a new request with no `idempotency_key`, unless it is declared harmless to repeat. A check in the build would be simpler, and would cover a cluster's first module too. But it would make every released program add the field, which changes the keys of calls that a backup has yet to repeat.
The module that a cluster is founded with is not checked, since `init` cannot tell a new program from an old one that is about to be restored.

## Calling something off after a restore

An earlier trial ran an admin's inputs while the cluster was held, and their messages released the other shards. Now a held shard keeps them as mail. A kill or an erasure runs with no allowance for letters, so what its watchers are to hear waits with its unsent ones.

Running that mail first is not enough. The input may go to an order, which tells an invoice on another shard, whose timer is due. One roll call covers one such step.
So the gateway that releases puts every shard into *settling*, in which mail and messages run and timers, calls and clients wait. It ends that when two looks in a row find every shard idle with the same last send.
Processes can pass messages for ever, so it also ends after 10 s, and the answer says so. A cluster that was told nothing skips all this.
A backup of the held cluster at first had the mail, but not that it must spread, so its restore paid 31 of the 45 invoices that had been called off. A model testing inputs found that, and the backup now carries the mark.

Only an admin's input is kept, and the gateway says which those are by a note. It adds that note only in a cluster that has been restored, so no other pays a byte for it.

## Devices that do not confirm

A broker says only that somebody has subscribed, which may be a logger. The MQTT bridge now waits for the device's own confirmation unless it is given `--trust-broker`.
The [earlier attempt](bugs/logger-takes-a-command.md) was the same, and was judged by a device that never confirms, which nothing can serve.

## Smaller kinds

- **A star** was a prefix for `tail` and a letter elsewhere. It now means "all names that start so" at the end of any name or prefix, and is refused in other places and by commands that take one process. `\*` is the letter.
- **A service's answer** was checked as JSON even where the reply ignores it. Beside the lone surrogate, Latin-1, raw line breaks, `NaN`, deep nesting and broken keys all turned a payment that was taken into a refusal. Such a value is now only searched for its end.
- **A producer's name** went to the shard only with number 1. It now also goes with a first input that skips numbers.
