# Native modules and determinism

## The problem

Backups replay the primary's log, so a handler must give the same bits on every box. One call to the clock, one static
counter or one `sin` can break that, and nothing shows until a failover.

## Native code or a sandbox

WebAssembly would enforce determinism where we can only check for it. It was turned down by reasoning, not measurement:
it brings a second toolchain, weak support for exceptions and for gdb, and a copy at every call. Native code costs 40 ns
for a handler that sends one message. The interface between module and node is a few C functions, so an engine could be added
beside it. The check below guards against mistakes. It is no defence against a hostile module, which is why only an
administrator may deploy.

## What the check looks at

It reads the file before `dlopen`, which would run the module's constructors. It took 15 ms on a module of 335 KB and
38 ms on one of 930 KB, counting the program's start.

**Imports** must be on an allow-list, since a list of bad calls is never complete. The standard library is allowed as a
whole, less its clocks, threads, files and random device, because its harmless symbols are too many to list.

**Globals** were the hard part. A `const std::map` lies in writable memory just as a counter does.

| Option | Verdict |
|---|---|
| Refuse all writable data | Reasoned. It refuses constant tables, which real code is full of. |
| Only warn | Reasoned. A static counter is the likeliest mistake of all, and it would pass. |
| Judge by the mangled name | Reasoned. `static int n` and `const std::string s` both begin `_ZL`. |
| **Ask the debug information whether the variable is const** | Chosen. It is exact, and is read only if there is a suspect. The price is a larger file, so the information is compressed. |

The first module that used `std::regex` was refused: libstdc++ keeps five function statics that are never written again
but are not declared const. Statics inside `std` are now trusted.

**Instructions** such as `rdtsc` and `syscall` need no import. Their two-byte codes also occur inside other
instructions, so searching for bytes would refuse innocent modules at random (reasoned). The code is decoded with Zydis.

## Floating point

glibc chooses its `sin`, `exp` and `pow` by processor. We hashed 1.2 million results of twelve functions, with glibc's
FMA and AVX2 code on and then off:

| Math library | Hashes | Time, on and off |
|---|---|---|
| glibc 2.36 | **differ** | 16.1 and 17.1 ms |
| musl 1.2.3, linked into the module | equal | 15.6 and 17.5 ms |

Starting nodes with that glibc code switched off would also have worked today. But it slows `memcpy` for the whole node,
and the answers would still change when one box gets a newer glibc (both reasoned). With the implementation inside the
module, the module's hash names its arithmetic too. We expected musl to be slower and saw no difference. openlibm was
the first choice, but Debian 12's archive did not offer it.

Functions that IEEE 754 fixes exactly, such as `sqrt` and `floor`, still come from glibc. The inexact `long double`
functions are refused: they use x87 instructions whose last bit differs between makers. Modules are built with
`-ffp-contract=off`.

The promise holds for one file, not for one source. A first test compared the hash with a constant and failed in the
sanitizer build: `-O2` gives another hash than `-O1` and `-O0`, which agree. We did not trace which function the optimiser
changes. Every box runs the same file, so the test now runs one file under both processor settings.

## What slips through

An address used as a value, and uninitialised memory. A `mutable` member of a const global, and whatever a const pointer
points to, did too until nodes [sealed them](sealed-modules.md). A module built without debug information is refused if it has any constant with a constructor. Digests of
outputs and state are the net under all of this.
