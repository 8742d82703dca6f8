# A command that a proxy delayed could undo a later one

- **Found by** a model that checked the limits which the manual admits.
- **How it showed.** It was read from the code. A `DELETE` of a consumer without `If-Match`, which a proxy delivers late, deletes the consumer that was made since.
- **Cause.** The box takes the acknowledgement of its first bytes for the client's consent, and a proxy gives that by itself.
- **Fix.** A command that can undo another gets 428 if it names no version and shows a proxy: by a header, or by a `Host` that is a balancer's name. The manual always asked for a version there.
- **Rejected.** Asking every client for a version would break direct ones that follow the manual.
- **Cost.** A client that dials a box directly by one of the cluster's `names` must name versions too.
- **Still so.** A proxy that adds no header and has no name in the cluster cannot be told from a client. The box gets the same bytes and the same acknowledgements as from a direct client that has just sent that command,
  and must carry that one out. So only the client can supply what is missing, with `If-Match`. A redirect that the client must follow would prove that it still waits, but `curl` follows none by default.
- **Tests.** `BehindAProxy.*`, and `KnownBugSilentProxy.*` for what is still so.
