# Connections with no token shut every client out

- **Found by** a model testing the gateway.
- **How it showed.** 10,000 connections each sent `/v1/ping` most of a 64 KiB body. Inputs got 503 for a minute, and the host grew by 2 GiB.
- **Cause.** A route that needs no token took the default body, and a connection in the middle of a body did not count as idle. Nor did one that left a dashboard file unread.
- **Fix.** Those routes take no body. A connection that has shown no token may be closed for a new one, whatever it is doing.
- **Test.** `Access.ARouteThatNeedsNoTokenWaitsForNoBody`. No test covers the unread file.
