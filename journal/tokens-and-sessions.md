# Tokens on a box that is behind, and sessions in a browser

The options here were reasoned, and only the chosen ones were built.

## A box that cannot judge

Tokens are in the map. A box that was cut off answered 401 to a token made since, which clients take as final, and showed its status to one revoked since.
It now answers 503 to both. The price is that a read token sees no status while the whole cluster has stopped: the dashboard
then says "No answer", and Prometheus pages because scrapes fail. The token in `cluster.json` cannot be revoked through the map, so it always works.

That left a box which is in touch but a moment behind. Answering 503 to every unknown token would make a typo retry for ever. So an
issued token ends with the version of a map that lists it, and only a box with an older map says "try again".

## The cookie

A browser sends a cookie to every port of a host, and the cookie was the token itself.

| Option | Verdict |
|---|---|
| A signed cookie that only reads | A program on another port can still replay it |
| Also check `Origin` or `Sec-Fetch-Site` | That program is not a browser, and sends what headers it likes |
| Limit the cookie's path | The other port can serve that path too |
| A ticket in the URL alone | URLs are written to logs |
| Half in the cookie and half in the URL | Chosen |

Whatever a browser sends by itself to one port it sends to another, so no cure could leave pages unchanged. The pass is an HMAC of the token's hash,
so boxes keep no sessions, any box accepts it, and revoking the token ends it.

## Signing out

Each box is an origin with its own session storage, so signing out at one cannot erase the token at another, and Back led in again.
Ending sessions on the server would need a change of the map for each sign-out, which fails just when the dashboard is needed. Instead, a kept
token is used only after a reload, and a page that the browser keeps alive for Back signs out as it is left.
