# Ending the first token, and sessions

**Problem.** Boxes accepted two things that the map does not list: the admin token in their configuration, and sessions, which are signatures. Neither could be ended.
The first token was also the only one that worked in an outage, so a dashboard with a read token said "No answer" just when it was needed.
This entry replaces two decisions of [the earlier one](tokens-and-sessions.md). The options were reasoned, and only the chosen ones were built.

**The map now lists what has ended.** For the status, the history, the metrics and `recover`, a box judges every token by the last map that it knows, which it reads from its disk before it listens.
So a box that was cut off before a revocation still shows that token the status. The other choice was a token that can never be revoked, which is worse.

| Option for sessions | Verdict |
|---|---|
| List the live ones | Signing in would need etcd, and so fail in an outage |
| List the ended ones, and let sessions expire | A wall display would stop at its first reconnection after the expiry, which the released manual rules out |
| **List the ended ones, by the map's version at their start** | Chosen. Past 1,000, the token with the most entries has its oldest folded into "all before this version". No clock is involved, and no token can end another's sessions |

The dashboard never used sessions, because a cookie does not follow it to other boxes. It kept the token itself. A session now also has a bearer form, and the page keeps only that.

**A trap.** Users may already have a token named `admin`. If that name fell through to the first token, a repeated revocation would lock the operator out. So once such a token has been revoked, the first one answers only to `~first`.

**Tests.** `EndingAccess.*`, `Revoking.*` and `Access.ABoxThatIsCutOffShowsOnlyItsStatusAndOnlyToTokensThatItKnows`.
