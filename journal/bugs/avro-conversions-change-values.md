# Conversions to and from Avro changed values, or stopped at sound ones

All were found by a model testing the Kafka bridges.

| How it showed | Cause | Fix |
|---|---|---|
| A union of two records was applied as a message whose optional fields were all null | The branch's name passed for a new field | The bridge stops if a union would pass for a map or a struct. Lenient JSON also refuses a message that has only unknown fields |
| 123.45 arrived as 12345 | A `scale` that was no integer counted as 0 | Such a decimal is plain bytes, as Avro's specification says, and so fits no number |
| A local time became one in UTC, both ways | `local-` was dropped, and nothing asked for the field's clock | One table gives each logical type its unit and clock |
| A time in a pair, or in a record that is read as a map, was not checked. This was only read | The check followed fewer ways than the cluster's reader of JSON | It follows them all |
| A list of empty structs stopped `kafka out` | Avro's C library cannot hold items of no size | The bridge writes the bytes itself, which took less code than filling the library's values. For reading, the library is shown a field of type `null` |
| A pair in front of another made the registry refuse the next version | Tuples of one type shared the first one's name | Each is named after its own field |
| A record whose key's schema was missing for a moment was copied as bad, and could be applied later | With no key there is no process to take a blank | The bridge gives the registry 10 s, once for each schema. After that the copy says `perhaps:`, as before. To wait for good would let one plain key that begins with a zero byte stop its partition |

The new names are themselves incompatible with a subject in which 0.7.0 has registered two tuples of one type. So if the registry refuses a schema, the bridge offers it as 0.7.0 spelt it. Such a subject still refuses a tuple of that type in front of those two.

**Cost.** A lenient sender can no longer send only new fields in a message whose own are all optional.
The first fix refused that at any depth. A model testing it showed that a topic whose nested record had grown apart from the module's then stopped, though 0.7.0 promised to read it.

**Tests.** `Avro.*`, `KafkaAvro.AKeysSchemaIsAwaitedWhileTheRegistryLags` and `KafkaAvro.ASubjectThatAnEarlierBridgeBeganKeepsItsNames`.
