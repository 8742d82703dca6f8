# A handler that read unset memory differed between copies

An array that was filled only in part gave each copy another record.

**The stack.** Modules are compiled with `-ftrivial-auto-var-init=zero`. That alone passed the script, and was not enough: g++ 12 drops the zeros of an object whose constructor is about to run,
as its assembly showed, so a forgotten member stayed unset. `-fno-lifetime-dse` keeps them.

**The heap.** The node defines `malloc` already, and now zeroes whatever is allocated while user code runs. Wrapping the module's own calls at link time would have missed the standard library's, and old modules.
`realloc` does not know the size that was asked for, so every block is zeroed up to its usable size, and again when it shrinks.

**What is left.** The test kit and `tandem replay` use the system's heap. Addresses still differ.

**Tests.** `Node.WhatAHandlerAllocatesIsZero`, `Node.AHandlersUnsetVariablesAreZero`.
