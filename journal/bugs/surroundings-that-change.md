# Four things that changed unnoticed

All were **found by** models that tried other systems' public failures here, or used the dashboard.

| How it showed | Cause | Fix |
|---|---|---|
| A firewall forgot the connection to an HTTP/2 service, and no call was answered in 150 s | At a timeout libcurl ends only the stream | A connection that was silent for a whole attempt is shut. `TCP_USER_TIMEOUT` was rejected, since a proxy that is stuck still acknowledges. Buckets now use HTTP/1.1, which has a connection for each request in flight |
| A box got a new address, and stayed out though its name had followed | A host binds and calls from one address | While it is out of touch it looks its name up, and exits if that now means another address of its machine. Binding again in place would touch every link and etcd's seat, for what a restart already does |
| Under a `memory.high` of 2 GiB the budget was 63 GiB | Only `memory.max` was read | Both are |
| A process that had grown to 42 MB was listed at 6 MB, unless the list was sorted by memory | Other listings measured no state of over 1 MiB | Every listing has the same scale: 16 MiB of the states that it shows, and one larger one. That can hold up a shard for as long as saving those takes, as a sort by memory already could |

**Tests.** `ServiceSockets.*`, `AddressWatch.*` and `ProcessFigures.*`. `memory.high` was checked only by the script that found it.
