# An input reaches its handler whole, or is refused

**The problem.** An input was answered `saved`, and its handler got less than was sent, or another value. A model that tested the manual's program for money
had `"1,250.40"` billed as 1.40, because Boost reads digits only up to the first other character. So every step from a client to the C++ value was read.

| Step | Found |
|---|---|
| Python to JSON | Nothing. Keys that collide, such as `1` and `"1"`, are both written, and the gateway refuses them |
| TypeScript to JSON | An object whose fields are inherited, or all private behind getters, went as `{}`, and so as the defaults. Now refused |
| JSON to bytes | A whole number was rounded in a `double`: 9007199254740993 lost its last digit. Now refused, unless it has a point or an exponent. A `float` at first refused likewise, but JavaScript writes 123456789.0 with no point, so sound readings would have been dropped. Integers, durations, dates, enums, variants, text and repeated keys were strict already |
| A C++ client's struct to the module's | Nothing. Only widening is converted |
| Bytes to a set or a map | Entries whose keys are equal in the module's order were merged. The gateway compares bytes, so it misses a comparator, `0.0` beside `-0.0`, and `"1.5"` beside `"1.50"` |
| Bytes to a `SavedAs` | Whatever the library drops: the manual's `std::bitset<24>` takes 25 bits, and a bounded buffer any number of items |
| A table's value | The last three again. CSV is only written, never read |

**Options for the last two.**

| Option | Verdict |
|---|---|
| Mend the manual's `load` | Done, but the next library has the same fault |
| Fail the ordinary decoding | Free for sets. But states, mail and `--drop` rely on lenient loading, and a module would replay a log of protocol 8 otherwise |
| Require `save(load(x))` to be `x` | It refuses `"1250.40"`, which comes back as `"1250.4"` |
| **A trial in a step of its own, which compares by meaning** | Chosen. Entries are counted as a deploy counts them, which works for modules of 0.5.1 too. A `SavedAs` is compared inside the module, since no description shows where one lies |

Blanks, case, the spelling of a number, a list's order and a rounding error do not count, since no library changes those by accident. A `load` that changes more on purpose
says `normalizes`. That breaks such a program when it is rebuilt, with a 400 that names the field. The other default would have left every program open to the fault.

**What a second model found** on a real cluster, with 62 values each sent alone, in a batch, to a parked process and as a table.

| Fault | Cure |
|---|---|
| A deploy from text to a decimal turned a saved `"1,250.40"` into 1.4, in a state and in mail. A table passed too | A deploy vets as an input does. A state or a table is vetted only if saving it gives other bytes, so an unchanged type pays one save |
| A type that keeps Kelvin and saves Celsius took 21.3 and refused 0.1. The error of a shift is absolute, and the tolerance was relative | The tolerance has an absolute part, about 2e-13 for a `double`. A `float`'s relative error for all was rejected: it would hide a lost cent of a million |
| A `float` that is saved as a `double` refused 0.1. Maps, sets and variants allowed no difference at all | Both are allowed |
| `normalizes` did not help a `load` that drops a map's zeros, since the node counted entries by itself | The module says whether an order merged any, and only then does the node count |

A module of 0.5.1 cannot say that, so such a `load` in it has its inputs refused until it is built again.

**Cost.** An input that holds a set, a map or a `SavedAs` is decoded up to three times. It was not timed. Other inputs pay one test of a flag.

**Tests.** `WholeInput.*`, `Json.ADoubleRoundsNoWholeNumberThoughAFloatDoes`.
