# A deploy is checked before the map hears of it

[deploy-protocol.md](deploy-protocol.md) and [switching-code.md](switching-code.md) describe 0.4.0. It dropped a removed field without a word,
so a typo wiped a total. And its first step both checked and prepared, so a refused deploy left the other shards prepared, where one old message could switch them.

## What a module gives meaning to

| Thing | How it crosses a deploy |
|---|---|
| States | Converted on trial, and again at the switch |
| Timers, mail, unsent and unconfirmed messages | Converted on trial, and again on delivery |
| Messages that handlers send between the trial and the switch | Judged by their types, whatever they hold |
| Kept records and replies | Never converted. Gateways keep every description |
| Clients' compiled types | Converted at the gateway, which refuses a field that would be lost |

## Steps

| Option | Verdict |
|---|---|
| Keep two steps, and add an abort | The abort can be lost with its gateway, and an old message can come before it |
| **A check that changes nothing; then the map; then prepare and switch, which cannot refuse** | Chosen. One more round to every shard. `--check` is the first step alone, so it cannot disagree with the deploy |

A message that only the prepared module accepts switches its receiver. For a rollback, a message from before the last deploy looks the
same. So a shard answers the check "busy" until it has no such message on its way, which normally takes one confirmation.

The check runs hooks, so it is logged and every copy runs it. A module that the map never names can therefore be in a log. That is sound
only because a node now asks its host for any file that it lacks ([module-files.md](module-files.md)). The file of a refused module stays on disk.

## By type or by value

Refusing every removed field is simple and has no race, but every rollback of an added field would need `--drop`, and operators would
learn to give it unread. So a state's field may go if it holds its default everywhere. It can gain data before the switch; that process
then parks with its state whole. Messages that handlers send are in view for only milliseconds, so a look at values proves nothing, and they are
judged by type. At first that covered records too, and refused a rollback for a type that was only emitted. Holding the handlers still from the check to the switch would close both races, but would stop processes for 3 s whenever a gateway died.

Converting timers and mail at the switch was considered, so that old hooks could be deleted sooner. It means rewriting spilled
mail and its accounts, and a rollback would no longer get the original back. Instead each check converts them from the version that they have.

## A refusal must be true

Of two operators at once, both were sometimes refused while one change was made. The coordinator refused a change for conflicting with
another in its own unswapped draft, though an earlier draft with that very change was already on its way to etcd. Recording refusals in the map would
settle that, at a swap for each. It is enough to refuse only what the swapped map itself refuses, since every coordinator agrees on that. A change that conflicts
with the draft waits for the next map. An objection that depends on who hears whom is reported as unknown.

The simulator's first test of this passed on the old code: it sent both requests just after a swap, so they were always planned together. With
a quiet second before, 16 of 40 seeds failed, and none does now.
