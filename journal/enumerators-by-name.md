# Enumerators are matched by name, and the compiler supplies the names

## Problem

0.4.0 described an enum as its underlying integer. After `{open, closed}` became `{unknown, open, closed}`, a closed switch was
open, and no check could notice. Users' source had to stay as it was.

## Where the names come from

| Option | Verdict |
|---|---|
| A macro, like `TANDEM_FIELDS` | Exact, but whoever forgets it has the old fault, and every existing program has forgotten it |
| The module's debug information | Exact for any number, and would cover modules built with 0.4.0. But a message's fingerprint is a compile-time constant, and a timer from before a deploy is told from one after only by that. C++ clients and the test kit have no such file. Reasoned |
| **`__PRETTY_FUNCTION__` of a template over the values** | Chosen. It sees only the numbers that it tries |

It tries -128 to 1,023 and the single bits above, 128 to a template, so that no constant expression nears a compiler's limit. A
file with five enums, four of them wider than a byte, compiled in 4.0 s against 2.4 s with g++ 12, and 3.7 s against 2.2 s with Clang 14, on a
busy machine. Both compilers gave the same fingerprint.

## What follows from not seeing every number

A number outside the range is never refused in an input, since it may be an enumerator, and it keeps its value in a deploy. The
first draft refused any unknown number if the enumerators that it had found were consecutive. That would have broken
`{near, far = 5000}`, which was legal.

Such an enumerator could at first change its meaning unnoticed. A deploy now compares the debug information of the two modules, and is refused if one of
them would lose its number. Converting it by that information is not sound: the fingerprint of a message would not change, so an old timer could not be told from a new one.

Flags look like a plain enum with gaps. Taking every enum whose values are unions of its bits for flags was wrong, since
`{0, 1, 2, 4, 5}` is one, and its 5 would have been moved as two flags. Now it takes an `operator|`, or three single bits with nothing
else but zero and their union. `{none, read, write}` with no operator is taken as plain, and an input of 3 is refused.

## Modules built with 0.4.0

They describe no enum, so the first deploy after an upgrade would still have opened the switch. Converting by their debug information would
have changed how their logs replay. It is only compared with the other module's names, and a difference refuses the deploy. A timer of such a
module can outlast that deploy, so the next check also converts it by way of the running module, and refuses if the two results differ.

## Output stays numbers

Names in JSON would be safest, but break every reader. Instead an old record is shown with the running module's numbers, so that
one stream never has two numberings at once.

## Namespaces

`sold::Reading` and `bought::Reading` had one fingerprint if they had the same fields. Refusing such a module would have refused
programs that use both correctly. So the fingerprint covers the named scopes. Matching across versions and clients still goes by the
plain name, so a struct can move; only a type that the running module itself has is never converted into its namesake.
