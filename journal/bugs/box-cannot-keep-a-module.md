# Deploys timed out with no cause while one box could not write a module

**Found by** a model testing faults of the site. The status named nobody. Asked itself, that box called the module refused.

**Cause.** The box only logged the failure.

**Fix.** From protocol 8 it tells the sender, which answers 503 at once with the box and the cause. The deploy still needs that box mended or stopped.
Stopping the host, as for a failed journal, would let one upload stop every box that has the same fault.

**Test.** `Site.ABoxMindsItsFolders`.
