# A cleaned temporary folder ended all failovers, and the status said healthy

**Found by** a model testing the operator's procedures. After two deaths, inputs waited without end.

**Cause.** etcd's open connections outlived the names of its sockets, but a swap needs a new one.

**Fix.** A seat checks its sockets five times a second. If one is gone it ends, and the next starts in a new folder. If all seats end at once, etcd is
founded again, which needs every serving box.

**Test.** `Site.ABoxMindsItsFolders`.
