# Tokens' priorities and rates

## The problem

A storm of last gasps wakes a tenth of the meters, and ordinary readings wait behind it. The cluster cannot tell which input matters more: guessing by a surging type of message gained nothing in a model of the storm. The sender knows, and a token is what an operator already gives each sender.

## Priorities

A priority is a kind of input, as a light one is. It has its own line and credit in the gateway, and its own line and part of the allowance at the primary. Nothing of it is logged, so no replay depends on it.

| Option | Verdict |
|---|---|
| Only in the gateway's line | Reasoned. A flood through one box would still take its turns from the other boxes at the primary |
| Strict order | Reasoned. A lasting flood would starve the lower ones, whose clients would then give up and repeat |
| **Parts of the allowance** | Chosen. A low input has a quarter of it, or a 32nd while others wait. An ordinary one has an eighth while high ones wait |
| A priority for messages too | Reasoned. Messages between two shards have one order, so it needs a second channel for each pair |

Since a low input's messages are ordinary ones, it also gets only its 32nd while the box is pressed or has under a quarter of its cores idle. Low inputs that wait do not count as a shortage, so they move no primary and slow no repair.

## Rates

| Option | Verdict |
|---|---|
| The rate holds for each box | Reasoned. It would mean something else on each cluster, and after each failover |
| Each gateway, or each shard, has an equal part | Reasoned. One connection, or one busy process, would get a 48th or a 192nd of it |
| Gateways ask before they take | Reasoned. A token's first input would wait for a round trip, and all of them for a failover |
| **Gateways take on trust, and settle with one keeper ten times a second** | Chosen. The keeper's bucket can go into debt, so the average is right whatever the gateways guess |

The keeper is the primary of a shard that the token's id names, and logs nothing. While it is silent, each gateway goes on at its last share.
At first a gateway asked only while it had inputs, and debt was forgiven beyond 2 s. A model testing it sent batches through eight boxes in turn, and got twice the rate for good, since each box had refilled its share unheard.
A gateway now goes on asking for a minute, and debt counts up to 10 s.
An input beyond the rate is refused and not held, or a limited token could fill the gateway's room for all the others.
