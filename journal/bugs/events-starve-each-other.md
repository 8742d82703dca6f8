# A busy process never got its timer, its message or its input

**Found by** a model testing the scheduler of 0.7.0, and two that tested restores and watches. 0.6.1 had served the first three rows.

| Trigger | What happened |
|---|---|
| A search sends itself quick steps, until a timer of 2 s ends it | The timer had not fired after 30 s and millions of steps |
| Eight clients keep a process busy with inputs of 60 ms | Its timer had not fired after 30 s |
| 50 timers of 60 ms repeat each second | A message had not been handled after 45 s |
| A process keeps 32 calls to a service open, and takes 40 ms over each answer | A quick input got 429 for 40 s, and its own timer did not fire |
| 30,000 processes of a shard have slow timers for one moment | A bystander's timer was 24 s late |
| A backup is taken while slow timers or messages wait, and an admin calls them off in the held cluster | They ran first, so cancelled invoices were paid |
| A broadcast moves ahead of a watch, and ends the process | The watcher never heard of the exit |

The oracle found one more: a deadline never fired while its process had mail, however old the deadline and however new the mail.

## Cause

Six places decided who overtakes whom, and each knew one story. A timer passed the mail only if the last turn had run out of time, and not if it had run out of steps. Once it passed, it went first in every turn. A timer that had to wait was taken out of its set and put into the mail, where nothing could cancel it, so nothing was allowed to pass it. A service's answer has the same `Cause`, and so got the same protection.

## Fix

From protocol 12 on, `choose_source` picks a process's next event, and the process's state says whose turn it is. [The manual](../../docs/scheduling.md#timers-and-mail-take-turns) has the rule and its four exceptions. A timer that is told to wait stays a timer, and only its process is marked. A held input is put where a running shard would have run it.

| Option | Verdict |
|---|---|
| Take turns from the moment that a timer is due | Reasoned. A watchdog would fire whenever its process was a few messages behind, though the message that cancels it had come in time. The released manual promises the mail a second |
| Count that second from the timer's due time, as 0.7.0 did | Reasoned. After a resume, a restore or an outage every timer is a second late already, so quick mail would no longer go first. The second now counts from the first piece of mail that passed the timer |
| Keep the id of a timer in the mail, and make it a timer again in a restore | Built earlier, and now deleted. It cured only the restore |
| Mark a waiting timer in the process's record, and give it no `Ties` | Not built. It needs a place in the folded and the resting forms. With `Ties`, about 140,000 processes of a shard can wait, where 16,384 could. Beyond that, a bystander's timer is still late |

*A wrong guess,* caught before it ran, was to forget that second whenever the mail is empty. A process that always has exactly one slow message has no mail just after each event, and would have starved its timer for good. So the turn passes to a due timer as soon as the mail runs out.

## What it costs

A process's record grows by ten bytes while its timer waits. An input that a held shard takes rewrites that process's mail. A ripe deadline counts as one piece of mail until it is reached.

Protocol 11 keeps its rules, so all this needs `tandem upgrade`. A backup that was taken before then can hold timers that were spent into the mail, and nothing can call those off: the id by which the handler would cancel one was not saved. `KnownBugSpentTimers.*` shows that.

## Tests

`DrawnFloods.*` floods one process from drawn sources at drawn costs, with restarts from snapshots, and bounds the wait of an event of another source. Under protocol 11, 27 of its 96 seeds fail: five for a message, five for a timer and 17 for a deadline.
The others are `TurnOrder.*`, `AnswersInTheMail.*`, `Restore.LetsAHeldInputCancel*` and `Restore.RunsHeldInputs*`.
