# A copy that acknowledgements waited for was outrun by the log, again and again

- **Found by** the simulator's fixed seed 697, in which a primary keeps no log for late members. One acknowledgement took 9.5 s.
- **Cause.** A joiner's log counts for commits at once, so the others went on without the slowest member, and the primary dropped what that one still lacked. It was told to skip and fetch a snapshot, and by the end of that it had been outrun again.
  With default settings that takes a member which falls 16 MiB behind during each copy.
- **Cure.** A primary keeps every entry whose acknowledgements still wait, up to the larger bound that it already had for members that give way. On a primary that bound is now never less than one window.
- **What failed.** Raising that bound for every member also passed the seed. But a joiner then kept so much that the story of its catching up from its journal no longer happened.
- **Wrong guess:** that packets were lost. The entries had never been sent, and the probe named the log's new start as if they had.

Seed 7200031008 had also fetched for ever. It passed both before and after this change, so it shows nothing.
