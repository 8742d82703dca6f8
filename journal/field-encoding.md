# Field encoding

## The problem

Every message is encoded once and decoded three times, and each byte of it goes to three disks. At the peak rate one
machine runs 7.5 million handlers a second, and a byte in an entry costs 19 MB/s of disk. States of 16 KiB are saved at
every snapshot. Yet fields must be matched by name across deploys, gateways must turn JSON into messages without running
user code, and equal states must give equal bytes, since copies compare digests.

## Options

| Option | Verdict |
|---|---|
| Tagged fields, as in Protocol Buffers | Reasoned. A tag for each field makes a 20-byte body a fifth larger, and users must number fields. It pays on every message for something that happens once a deploy. |
| Names in the bytes (CBOR, JSON) | Reasoned. The reading below is 67 bytes as JSON and 24 as chosen. |
| Copying the struct | Reasoned. Padding would reach digests, and it does nothing for strings or maps. |
| **Positional bytes, with the names in a separate description** | Chosen. A 4-byte fingerprint says which type and version a message is. Only a message from another version takes the slow way, by name. |

The description is plain data that the module builds from `TANDEM_FIELDS`, so one generic walker serves JSON, validation
and upgrades. It holds each field's encoded default. That could be huge for a large array, so a default of all zero
bytes is left out; the encoding was arranged so that every type's zero value is a run of zeros.

## Measured

One core of an AMD EPYC, g++ 12 `-O2`, three runs each, with other builds running (load average 4 on 32 cores). The
message is a reading of three 64-bit integers and a double; the state holds 2,048 random 64-bit numbers.

| | Time | Bytes |
|---|---|---|
| Decode the reading, run a handler through the C interface, encode one send | 39 to 42 ns | 24 |
| Save the state, every number a varint | 12,200 to 12,900 ns | 19,465 |
| Save the state, the array copied as a block | 195 to 199 ns | 16,389 |
| Validate the reading as it comes from a binary client | 76 to 78 ns | |
| JSON to message | 352 to 391 ns | |
| Boost.JSON building a tree from the same text, and nothing more | 263 to 276 ns | |
| Message to JSON | 270 to 279 ns | |

So single integers are varints, since most are small and go through the log, while numbers in a sequence keep their
width. A sequence of small structs still goes field by field; keep a long history as arrays of numbers.

## JSON

We expected a reader of our own to beat Boost.JSON. It does not: with the conversion included it takes a third longer
than Boost takes to parse. It stays for what a tree cannot do. A tree keeps only the last of two equal keys, rounds
`9007199254740993.0` through a double, and cannot hand a batch line's `body` on unread. A test mutates JSON 10,000 times
and requires the reader to agree with Boost on what is valid. They differed on one thing: Boost refuses an exponent that
overflows an `int`, which the grammar allows and which Tandem reports as out of range.

Long strings were the slowest case, because every byte was tested by itself. Testing eight at a time took writing 64 KiB
from 193-198 µs to 12 µs, and reading it from 60-65 µs to 9 µs (on a machine under heavy load, the two run back to back).
That also cut "message to JSON" to 167-201 ns.

A field that is left out takes its C++ default. Refusing it would catch more mistakes, but adding a field would then
break every device in the field at the moment of the deploy. A misspelt field is still refused, as unknown, and so is an
empty body.

## Upgrades

The obvious rule for the upgrade hook, "use it when matching by name fails", is wrong: a renamed field never fails. It
looks like one field removed and one added, and the data would be dropped in silence. So the hook is chosen when the running
state has exactly the fields of the hook's struct. That leaves two traps, and both are closed. A struct copied with a slip
would not match, so the deploy is refused if a field that the hook names would be dropped. And a hook whose struct equals
the new state would run again at every deploy, so it does not compile.

A third trap showed only on a running cluster. After a hook had replaced a counter's `total`, deploying the earlier module
succeeded and set the total to 0: by name, that is just a field added. Such a rollback is now refused.

The first compatibility check refused a module that drops a process type. That made any deploy that added a type
impossible to roll back. The runtime now decides, by whether such a process is alive.
