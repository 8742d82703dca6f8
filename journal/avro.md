# Avro, and topics that grow

## Problem

A company's topics are in Avro behind a schema registry, and they gain fields with no word to their readers. The bridges took only JSON that fitted the message exactly.

## Where a new field is passed over

A process knows a repeated record by its number and by a digest of its JSON. If the bridge dropped the fields that the running module lacks, the same record would be another input after a deploy. The cluster would then answer that its number was reused, and the bridge would stop.
So the bridge's JSON depends only on the record, and the gateway passes over unknown fields, after it has taken the digest. The bridge asks for that with the header `Prefer`. A member of the line would have been simpler, but a box of 0.6.1 would refuse that, and sound records would go to the topic for bad ones.

Passing over every unknown field would turn a renamed `watt_hours` into a silent zero. So a struct with an unknown field must have all of its own that are not optional.
JSON stays strict unless `--lenient` is given, since 0.6.1 promises that a value which does not fit is bad.

Times pass as numbers, so milliseconds could land in a field of seconds. The bridge compares the units with those of each module that reads them, and stops ([how](bugs/avro-values-and-their-types.md)).

## The library

| Option | Verdict |
|---|---|
| Apache's C++ library | Neither Debian 12 nor 13 has it, and conda-forge's is 1.8.2 |
| Our own codec | The encoding is small, but every user's schema would test it |
| **Apache's C library, from Debian** | Chosen |

It has two gaps. It forgets logical types, so `Shapes` reads the schema's JSON beside it. And it trusts a record: it allocates whatever length or count is claimed before it reads on. Its allocator can be replaced, so ours refuses beyond 64 MiB for a record.

*A wrong guess:* that the allocator could bound the depth too, by looking at the stack. A chain of a million links still ran out of stack inside the library. So a schema with a type that holds itself is refused.

## Writing

Each type's schema is made from the module's description. Enumerators are strings, since a field may hold a number that has no name, and Avro's enums make every added name an incompatible change.
A record in the consumer can be older than a deploy. A field that it lacks gets its default. One that the module has lost stops the bridge, until the operator says to drop it.

## Its rate

`kafka_benchmark 1000000 2 json` and `... avro` ran in turn, three times each, with Apache's broker and five local boxes. Other work kept the machine's 32 cores at a load of 50 to 77, so the rates say little, and the bridges' processor time is the figure to compare.

| Bridge | JSON: thousand a second | Avro: thousand a second | JSON: µs of a processor each | Avro: µs each |
|---|---|---|---|---|
| In | 511; 294; 301 | 882; 338; 362 | 1.53; 1.17; 1.47 | 1.71; 1.95; 2.02 |
| Out, in two parts | 623; 129; 186 | 403; 131; 73 | 3.46; 3.59; 3.39 | 3.86; 3.99; 5.13 |

By the medians, Avro costs the bridge a third more on the way in, and a seventh more on the way out. The records had one field going in and two coming out. Wide records were not timed, and each of their fields is converted.

## Not done

The registry was a mock, since Maven Central has neither Confluent's nor Apicurio's program at the versions that we tried. Schemas that refer to other subjects are refused, and output keys are plain text.
