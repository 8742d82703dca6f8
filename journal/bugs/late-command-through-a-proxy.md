# A command that a proxy delayed could undo a later one

- **Found by** a model that checked the limits which the manual admits.
- **How it showed.** It was read from the code. A `DELETE` of a consumer without `If-Match`, which a proxy delivers late, deletes the consumer that was made since.
- **Cause.** The box takes the acknowledgement of its first bytes for the client's consent, and a proxy gives that by itself.
- **Fix.** A command that can undo another gets 428 if it names no version and shows a proxy: by a header, or by a `Host` that is a balancer's name. The manual always asked for a version there.
- **Rejected.** Asking every client for a version would break direct ones that follow the manual.
- **Cost.** A client that dials a box directly by one of the cluster's `names` must name versions too.
- **Still so.** A proxy that adds no header and has no name in the cluster cannot be told from a client. The box gets the same bytes and the same acknowledgements as from a direct client that has just sent that command,
  and must carry that one out. So only the client can supply what is missing, with `If-Match`. A redirect that the client must follow would prove that it still waits, but `curl` follows none by default.
- **Tried for 0.7.0: every command must name a version.** A box does just that for a request with `Via`, so nine scripts that use consumers, backups and restores as the manual of 0.6.1 says were run with that header on their own HTTP requests. No code was changed.
  Five stopped with 428 at their first `PUT` of a consumer, as the first example of [Consumers](../../docs/consumers.md) would. The way out for such scripts would be `If-Match: *`, which is one header in place of a loop, but a late command with `*` undoes a later one just as before.
  So the rule either makes every `curl` command two requests, or moves the bug behind a header that everyone would copy. It was left out, and the row stays.
- **Tried again, in the code.** The gateway answered 428 to every such command without a version. That failed 51 of 162 tests of the gateway, 14 of 20 of consumers and 1 of 11 of deploys, many of which use the API as a script would. One more test of the gateway hung, and the other suites were not run.
  It was taken back, since it would break every script of 0.6.1 for the sake of a proxy that hides itself. To ask for a version only of commands that delete would be no cure, because a late `PUT` of a table or a late deploy undoes a later one too.
- **Tests.** `BehindAProxy.*`, and `KnownBugSilentProxy.*` for what is still so.
