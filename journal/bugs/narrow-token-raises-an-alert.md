# A token for one process made the status say that data was lost

- **Found by** a model testing the gateway.
- **How it showed.** After a stop of all boxes, a `read` token with a prefix sent a made-up `Tandem-History` from within that stop. The status said that the cluster had gone back in time.
- **Cause.** A mark is the client's word, and any client's raised the alert.
- **Fix.** Only a token that may read the status raises it, and the alert names that token. For any other, the box writes the same words to its log. The client gets 410 in both cases.
- **Rejected.** A mark is one 63-bit number that running clients hold, so it has no room for a signature.
- **Cost.** If every client has a prefix or a consumer, disks that went back show only in those clients' errors and the boxes' logs.
- **Test.** `Rights.ATokenThatMayNotReadTheStatusRaisesNoAlert`.
