# A node runs a checked copy of its module, and asks for one that it lacks

## Problem

A host checked a module's hash once, at its start, and nodes loaded the file by name. One flipped bit gave wrong answers, and a deleted file
stopped the box's shards. A `noexec` mount gave a loader's error. And a host loaded every module ever deployed before it took a map.

## Loading

| Option | Verdict |
|---|---|
| Check the hash, then load the file | Pages are read again later, unchecked, and it fails on `noexec` |
| **Check the bytes, and load them from a file in memory** | Chosen. Each node has its own copy |

`grid.so` is 761 KB, which for 1,000 nodes would be 761 MB. Its segments end at 119 KB, so the first version kept only those. But a node reads
the symbol table too, so the copy is whole, with holes where the debug information was. `tandem replay` keeps that, for a debugger.

The descriptor is never closed, since the loader knows a library by its path and `/proc/PID/fd/7` would come round again.

## Asking the host

A node leaves the name in `module-notes/wanted` and waits, for 10 s at most; its host looks there five times a second. Reporting the copy as diverged, as
before, threw away sound state for want of a file. A frame on the node's pipe would have gone through the lane, which knows nothing of modules. `inotify` would
spare the looks, but a user gets 128 instances, and one machine may run more hosts than that.

## Old modules

Nodes load a module only when a log or a waiting message names it. Gateways need the description of each, for old records, so it is kept in a file of
its own. A box waits for the description of what runs, and at most 2 s for the others.
