# A removed box's file got the map, and signed sessions

- **Found by** a model that checked the limits which the manual admits.
- **How it showed.** A link that was opened with a removed box's `.toml` was sent the newest map. With the file's `sealing_key`, that gave services' headers that were set after the removal, and sessions that read everything.
- **Cause.** A removed box must learn of its removal, or it may serve on as a second cluster, and the notice was the whole map. Sessions were signed with the file's secrets and a salt that changed only when the first token was revoked.
- **Fix.** From protocol 10 on, the notice lacks tokens, salts and services. After each removal the first serving box draws a new salt, and until the map has it no session is valid. A host now shuts out removed boxes before it opens any link.
- **Nearly wrong.** A removed box passes its map on to any box that lags, which would then have had no tokens under a true version. So the notice is marked, and only a box that it removes takes it.
- **Rejected.** The coordinator cannot draw the salt, since its random numbers follow from its incarnation, which is in the map. Nor can the removal carry it, since a founding makes its own `Recover`.
- **Cost.** Every removal ends all sessions, because a forged one looks like one from before. The upgrade itself ends none, so a box that was removed earlier signs sessions until the first token is revoked or another box is removed.
- **What no fix can reach.** In each case the two histories differ only in who holds the file, or in a removal of which the judge cannot have heard.
  - The headers that the box had are known to it, and the service cannot tell who sends them. Nor can an operator's etcd, whose login is in the file and which holds the map.
  - A box with an empty disk, and a client, know only the authority. They must trust that certificate if its box was never removed, and see the same bytes if it was.
  - A file from before 0.6.1 has [the first admin token](removed-box-has-the-admin-token.md), whose requests are the operator's own.
- **The alert.** Since 0.7.0 the map lists fingerprints of the secrets that were in use at each removal, and the status names those that still are. Dates would not do, since a header can be set again to the same value.
  An alert that only a rotation ends would follow every planned removal, and operators would learn to ignore alerts. So `box remove --wiped` ends it too. A box that was removed before the upgrade has none, since nothing tells what has been replaced since.
- **The dashboard blamed the token.** A session that the new salt had ended got "the token is unknown or has been revoked". A session's key names the map in which it began, so one from before the last change of boxes is now told that a removal ends all sessions.
- **Tests.** `RemovedBox.*`.
