# The C++ `scan` failed on, or changed, states that `read` gave exactly

A model testing the clients and connectors found it. A date such as February 31 ended the scan. A map's key with U+FFFD, or an optional that held an empty optional, came out changed.

**Cause.** States went through JSON and back, and JSON cannot tell all values apart.

**Fix.** With `Accept: application/x-ndjson;values=encoded`, a gateway writes each value of the running module as its bytes. It costs traffic: whole states now go from the shards to the gateway, which picks the fields, and hexadecimal doubles the bytes. A value of another module, or from a box of 0.5.0, still comes as JSON and has the old faults.

**Test.** `ClientScan.KeepsToItsTypeAndItsTokensPrefix`.
