# Replacing keys

Certificates last until the year 9999, so age is no reason to renew one. A leak is: a copy of any box's file could join the
cluster, or etcd, for ever.

| Option (all reasoned) | Verdict |
|---|---|
| A new certificate for one box | The old one still works |
| A list of revoked certificates | etcd, the links and every client would each need it, and it is no help if the authority's key leaked |
| Send new keys through the cluster | The thief is a member, and would get them too |
| A new authority, in three rounds of restarts | Chosen. It needs only that `ca` may hold two certificates |

The danger is a box left two steps behind, so `tandem rotate` compares a hash of each running box's keys with its file, and
refuses until all agree. Five boxes went through it under load with no input lost and no new founding of etcd, and a box with its
first key was then turned away. It was also run once over `https`. The admin token is not replaced: boxes with different ones
would refuse their clients in turn.
