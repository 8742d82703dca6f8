# The C++ `scan` failed on, or changed, states that `read` gave exactly

A model testing the clients and connectors found it. A date such as February 31 ended the scan. A map's key with U+FFFD, or an optional that held an empty optional, came out changed.

**Cause.** States went through JSON and back, and JSON cannot tell all values apart.

**Fix.** With `Accept: application/x-ndjson;values=encoded`, a gateway writes each value of the running module as its bytes. It costs traffic: whole states now go from the shards to the gateway, which picks the fields, and hexadecimal doubles the bytes.

In 0.5.1 a value of an earlier module still came as JSON. The gateway now converts it by name, and the client reads no JSON. Sending each module's description along would also
serve values that need a hook, but a client of 0.5.1 would have taken such mail for an unknown type.

**Test.** `ClientScan.KeepsToItsTypeAndItsTokensPrefix`, `Catalog.AScanConvertsWhatJsonCouldNotHold`.
