# Every command crashed beside a preloaded library whose look-up had failed

**Found by** a model testing the needs of a site. Under libfaketime, even `tandem --version` died of SIGSEGV.

**Cause.** The first `free` looked up the system's with `dlsym`, which freed the text of the pending error, and so on without end.

**Fix.** A `free` within that look-up leaks its block. Calling `__libc_free` would have been shorter, but wrong beside a preloaded allocator.

**Test.** `Preloading.ALibraryWhoseLookUpFailedDoesNotCrashTheProgram`.
