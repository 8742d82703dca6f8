# A box whose map lagged sent blank records and left replies out

**Found by** models testing the gateway and deploys.

**How it showed.** With a slow disk on one box, a deploy that changed a record or a reply gave that box's readers records with no type and no body, and its inputs a bare `saved`.

**Cause.** A gateway learns of a module from the map, and gets a map only once its own disk has it. The shards had switched by then.

**Fix.** The dispatcher holds a reply that the catalog cannot describe, and answers `unknown` after 10 s. A feed stops at such a record, says no `alive`, and subscribes again once the module is known.
Sending the input again was rejected, since the reply might be gone by then.

**Test.** `UnknownModule.*` in `tests/dispatch/bounds_test.cpp`.
