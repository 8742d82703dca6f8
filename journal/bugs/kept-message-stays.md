# Nothing discards a message that came before its receive

**Found by** a model testing TypeScript processes on a real cluster. It is open.

**How it shows.** A kept message makes its receiver throw. `tandem resume --skip` ends that handler, or drops the input that began it, but the message stays and parks the next receiver too.
It also refuses each deploy that it does not fit, whatever `--drop` is given. Both last only while some other handler of the process waits, since the message is then [left over](receive-loses-its-message.md).

**Cause.** A handler takes a kept message within some other event. When that event fails it is undone, so nothing records which message was to blame, and the skip names the other event.
And the message lies inside a journal in the field `flows`, which the node does not convert. The module rehearses it, but is not told what the deploy may drop.

**Ways out.** Deploy a handler that can take the message, or cancel the handlers that wait. For a deploy, add the field as an optional one.

**Attempts.** All three stayed on paper.

| Idea | Why not |
|---|---|
| Give each kept message an event of its own, by a timer of no delay | It is the right cure for the skip. But other events could then come between a receive and its message, so the order of kept and new messages, the races and the model in `waits_in_node.ts` all change. That was too much just before a release |
| Let `tandem cancel` discard them when no handler waits | A cancel that is given twice would lose acknowledged messages unasked |
| Pass the deploy's drops to the module | It is the right cure for the deploy. It needs a new call in `rehearsing.hpp`, and a rehearsal that may change the state on every copy alike |

**Tests.** `KnownBugKeptMessage.*`.
