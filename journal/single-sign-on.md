# Single sign-on

## The problem

A utility's 12,000 operators sign on through one provider, and a cluster holds 1,000 tokens. The provider must not become something that readings or consoles depend on.
Options that have no figure here were reasoned, and not built.

## The library

Debian 12 has five. Its `libjwt` and `cpp-jwt` are old releases, and `rhonabwy` brings GnuTLS beside our OpenSSL. `cjose` would have served.
`jose` was chosen: it takes a provider's keys as they are published, and needs only OpenSSL, Jansson and zlib. It checks signatures and no claims, so `signed_token.cpp` checks those. It lacks EdDSA.

## Where the keys are

| Option | Verdict |
|---|---|
| In each box's memory | A restart during an outage locks everybody out |
| In a file on each box | A box that joins during an outage has none |
| Only in the map | A new key would wait for etcd |
| **In the map, and what a box has just fetched holds there at once** | Chosen. That news, and the change that notes it, name the version that they replace, so a late answer brings no withdrawn key back |

The boxes take turns by the clock, so the provider is asked every 15 s whatever their number.

## A key that the box lacks

The usual cure for a flood is to answer 401 for some time after each fetch. Anybody can then make a true new key look false, and our clients take 401 as final.
So a request waits for a fetch if the box may make one, and otherwise gets 503. It gets 401 only once a fetch that began after its key was first shown has come back without it.
151,723 requests in 10 s, with 10,000 made-up ids, caused 7 fetches.

## Sessions must expire, and must outlast an outage

| Option | Verdict |
|---|---|
| A session ends with its token | Every console goes dark five minutes into an outage |
| It lasts a shift | A person who was disabled watches for hours |
| **It ends with its token, unless the provider has been away since before that** | Chosen, for up to a day. A session that has just expired makes its box ask, so it does not matter whether the outage has been noticed |

A person's session carries its own name, expiry and rules under the boxes' signature, so the map lists no people. It lists ended sessions until they would have expired. The tokens' way of folding old entries would keep one for each person for good, so a full list refuses instead.

## Several groups

Taking a person's highest role with their widest prefix would make `read` on everything and `admin` on `job/` into `admin` on everything. Taking the best single rule would drop rights. So each request is judged by the rules whose role suffices for it.
The first version listed, scanned and queried only the first of two prefixes, and a count then passed for the whole. That is refused now. Shards judge consumers and queries by one prefix, and giving them a list is the way to lift both limits.

## Names and owners

The name is for people to read and may change, so the owner of producers is a hash of the issuer and the subject. Shards keep 32 bits of an owner. Among 12,000 people some pair shares those with a chance of 1.7%, which matters only if both use one producer's name at one process.

## What it costs

Three boxes with one lane each ran on a 32-core machine at a load of about 50. `wrk` asked `GET /v1/caller` on 16 connections, three times in turn for 1 s. The times are the gateway thread's own, from the kernel.

| Bearer | µs for a request |
|---|---|
| A token of the cluster | 17.0, 20.2, 19.2 |
| One signed token of 610 bytes, RS256 | 17.2, 22.9, 19.5 |
| 12,000 people's in turn | 18.8, 19.1, 18.1 |
| One of 10,599 bytes, with 400 groups | 36.8, 31.0, 37.0 |
| A person's session | 25.5, 35.7, 25.9 |
| A token that is new to the gateway | 63 in one run, and 108 on another thread |
| A forged one | 59, 53, 51, and 97 to 121 on another thread |

The median of 300 single inputs was 2.95, 4.02 and 3.98 ms with a token of the cluster, and 3.13, 3.55 and 4.04 ms with a signed one.

**A wrong guess.** Verifying on the gateway's helper thread was meant to keep it from readings. But under a flood of forged tokens their median rose from 4 ms to between 4.1 and 7.7 ms in six runs, since that thread has the host's niceness of -12.
With that thread made nicer by hand it was 2.9 to 4.0 ms. So verifying has a thread of its own, which gives way. Four runs then gave 3.85 to 4.18 ms under the flood, and 3.07 to 4.01 ms without it, at a load near 100.

## Keycloak

Keycloak 26.4.7 was tried by hand, over HTTPS, with tokens of 20 s. Its access tokens do not name the client unless a mapper is added, so the command line and the dashboard use whichever of the two tokens names the audience. It offers no scope `groups`, so the scopes are chosen from those that a provider offers.
In 45 s and five tokens each, Python sent 6,998 inputs and Java 5,181, and both totals were right. Python's stream had every record once.

## Positions and refusals of a person

A token has one prefix, under which its positions and its kept refusals are filed. A person's were first filed under the shortest of their prefixes.
A model testing sign-on found two faults in that. A person who could send to two prefixes had no refusal kept at the second, and was not told. And their position read 0 after a change of groups, or after a `login set` with the same roles in another order.

Both now go by the person. An empty prefix for a person's queue would have been simpler, but a queue also keeps inputs from before the upgrade, which have no owner, and it would have shown those from beyond the person's reach. So it keeps only what the person owns.
The price is that a second person who uses the same producer's name gets a position of their own, and not 403. The processes still refuse that person's inputs.
