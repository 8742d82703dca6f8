# A reply vanished though its asker had a hook for it

**Found by** a model testing the fixes to deploys.

**How it showed.** Desks took `Sum` in place of `Total`, with a hook and no `--drop`. A deferred `Total` never arrived, and nothing parked.

**Cause.** [An earlier fix](deploy-parks-repliers.md) discarded each reply that only an earlier module's asker accepted, and did not ask for a hook.
It also loaded every earlier module, oldest first, within the handler. After 111 deploys of TypeScript that took over a second, and parked the replier.

**Fix.** A reply for which there is a hook is sent, and converted on delivery like any message. Earlier modules are searched newest first.

**Test.** `RepliesAcrossASwitch.OneForWhichItsAskerHasAHookArrives`.
