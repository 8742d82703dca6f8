# Variants, dates, libraries' types and time zones

**Variants.** An alternative could be known by its index or by a name. An index changes its meaning when another alternative is put
before it, which is the fault that [enumerators](enumerators-by-name.md) had. So JSON and deploys go by name, and a variant in which
two alternatives would share one does not compile. A tuple is the old pair with any number of parts, so 0.4.0's fingerprints stay.

**A library's type** is described as the type that `SavedAs<T>::save` returns. A kind of its own would have needed the module's code in
gateways and clients. The price is that only the node can refuse a value that `load` does not take.

**Dates** use that mechanism, with a unit, as durations have one. A count of days would have been smaller, but cannot hold
January 31 plus a month, and a field must come back as it was saved. So year, month and day are packed into 32 bits.

**Zones.**

| Option | Why not |
|---|---|
| Each box's `/usr/share/zoneinfo` | Boxes are updated at different times, and a replay would read other rules than the first run |
| A table in the node's program | An upgrade would change what an old log replays to |
| `std::chrono::tzdb` | g++ 12 lacks it, and it reads files |
| Tables made when Tandem is built | New rules would need a new Tandem |

The assembler includes the building machine's zone files as they are, and a header reads them in place, since a module may keep no cache.
The test compares every zone with the C library from 1900 to 2100, at the two seconds around each change that it finds.
