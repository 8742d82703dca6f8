# A TypeScript value changed across a wait, or a sound deploy was refused

**Found by** a model testing TypeScript processes on a real cluster, and by one testing upgrades. The first also reported filled lists, noted enums, holes, declared fields, a Set's last member and a table's frozen object. [Those had been cured](shared-objects-under-test.md) by work that missed 0.7.0.

| How it showed | Cause | Fix |
|---|---|---|
| A stored constant of a namespace, a default export or a `static #private` field was no longer `===` to it | Only what the variables at the top of a file hold as data had a name | A second search follows closures, accessors, prototypes, bound functions and weak maps, from the variables and the classes. It names an object after the variable by which a function has it. The first search is unchanged, so stored names stay valid |
| A match that `ctx.state` returned lost `index` and `groups` at the next wait | The contents of an array are only its items | The exchange has those properties in an object of their own |
| An event changed a union's kind through a narrower place, and a field that it deleted came back | Loading the wider copy took the missing field for one that a deploy had added | A field that the object had when it was loaded is not new |
| A deploy that only added a field was refused, since a `ctx.state` had read `signal.aborted` | The digest went through the signal's listener into the runtime, which holds results that the replay has yet to reach | The runtime's listener is left out, and so are the paths by way of listeners in older journals |
| With `--drop`, a message's field went from `Int` to `TimeUs`, and the handlers that held the message read the old number in the new unit | A reset does not reach a journal, and a number fits either type | The gateway refuses that for a class with async handlers. Its first check saw only a dropped field with a plain number, and a model testing it got past it by dropping the message, and with unions, tuples and keys. A hook or a new name is checked against the journals |
| A deploy added a write to a cart that the process had taken, charged and dropped within one event | The journal guarded only the objects that were still shared at the wait | An object whose count of references rises during a `ctx.state` is guarded too, if another follows in that event. A survey after each call would be exact, but would write the whole state each time |
| A handler that 0.6.0 began changed an object that it had stored, and the change was lost in silence | Its journal does not say what was stored | Any object that such a call could reach counts as stored, and the process parks if it still has the earlier copy, as for a handler of 0.6.1 |
| No module could be deployed over one of 0.7.0, if the state had an enum and an undeclared number. No release had this bug | The notes' list of enumerators had gained a second part | A missing part counts as empty |
| No state hook ran over a module of 0.7.0, if the class held any object. No release had this bug | The notes had gained a field for holes, so no hook's earlier state was the running one | The holes lie in the field for a constant's label, and the notes have their released type again |
| A rollback to a module of 0.7.0 was refused with a false or a senseless reason | That module compared the further paths of a digest, and misread the new marks in exchanges | The further paths lie where it does not look, so that rollback passes. An exchange that it cannot read gives the journal a mark, which its refusal names |

We first meant to refuse every deploy while a handler of 0.6.0 waits. But its own module loses the change as well, so the refusal would have saved nothing, and held up sound deploys.

Constants that only a package's code leads to are found by their name alone. If they counted as lookalikes, each of a package's empty lists would make a renamed `[]` of the program ambiguous.

**Cost.** A program that stores a namespace's constant and then changes it had a copy from the second event on. It now parks, as with any other constant. Values that are already stored stay copies.

## Still open

- **An echo's JSON.** A message has its type's order of keys, and a stored object its own. The bytes of a message have no room for an order, and the node converts them without the module. Giving messages the order of the program's literals would match most echoes, but would change `JSON.stringify(message)` at a rebuild, and with it any key or signature that a program makes of that. Neither was built. `KnownBugEcho.*` shows it.
- **An object that lies in a `Float32` place and in a `number` place** takes the value of whichever is loaded first. Keeping the exact value among the first place's undeclared fields would cure a struct but not a list, and would bring the field back after a `--drop`. It was not built. `KnownBugFloat32.*` shows it.

**Tests.** `homes.test.ts`, `Layout.*`, `UnseenPast.*`, the handler of 0.6.0 in `objects.test.ts`, and the signal in `receiving.test.ts`. `meanings.test.ts` carries a value to a handler by twelve ways from random places, and then renumbers, rescales or declares it. It found nothing more.
